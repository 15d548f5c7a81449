// The two ordinary devices of the network that run.sh started.
import { readFileSync } from "node:fs";

const { nodes } = JSON.parse(readFileSync(process.env.STRANDLINE_NETWORK, "utf8"));

export const [phone, laptop] = nodes.filter(({ role }) => role === "device").map(({ url, token }) => ({ url, authToken: token }));

export const at = (level, device) => ({ ...device, url: device.url.replace("/strands/", `/${level}/`) });

// call uses the JSON API of a device.
export async function call(device, path, body) {
  const response = await fetch(new URL(`/v1/${path}`, device.url), {
    method: "POST",
    headers: { Authorization: `Bearer ${device.authToken}` },
    body: JSON.stringify(body),
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

export const inStrand = (name, device) => ({ ...device, url: new URL(`/strands/${name}/`, device.url).href });

export const beneath = (segment, device) => ({ ...device, url: `${device.url}${segment}/` });
