# Changing relays without cutting anyone off

Testers found five ways in which a change of relays left members with only dead addresses. Each guard had asked whether some relay answered somehow, where it mattered whether that very address served each kind of member.

| Option | Why not, or why |
|---|---|
| A relay refuses a successor without `--web` | It sees only text. A closed port or a dead listed address would pass |
| Compare the addresses' text in the roster | The same |
| The leader tries the relays as it orders the change | It would hold up payments for seconds |
| **The proposer tries each address as a new device: by any way, by TCP alone, and as a browser** | Kept. An admin and a voter share the code, and a host tries each address once for all its strands |
| **The change names the list on which it was checked** | Kept. Naming only the relays that it relies on would miss another admin's repair of the one that it drops |
| **A device keeps dropped addresses until a listed one has led it to a leader** | Kept. No proposer can see a member's firewall, and an earlier release checks less |

**A successor that serves only some is added, not refused.** Our first plan left the list alone. The operator would then have switched the old relay off in good faith, and cut off everyone in place of only browsers.
A leader of an earlier level takes that operation for one that changes nothing.

**An admin may drop what doesn't work, but a voter drops only what is replaced.** A retired relay that is being restarted looks dead for a moment, and nobody watches a voter's change.

**Former addresses are tried only when every listed one has failed.** An admin may have removed a relay to keep it from seeing the members.

The roster doesn't say which devices are browsers, so any that keeps no copy counts as one.
