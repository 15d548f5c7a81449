// The two ordinary devices of the network that run.sh started.
import { readFileSync } from "node:fs";

const { nodes } = JSON.parse(readFileSync(process.env.STRANDLINE_NETWORK, "utf8"));

export const [phone, laptop] = nodes.filter(({ role }) => role === "device").map(({ url, token }) => ({ url, authToken: token }));

export const at = (level, device) => ({ ...device, url: device.url.replace("/strands/", `/${level}/`) });
