package link

// AheadFlow is no strand's. No later message overtakes one of it, so it is only for a sender that has found the lane empty.
const AheadFlow = 1 << 63
