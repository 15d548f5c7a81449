// A proxy in front of one device, which spoils any request whose SQL names a mishap. It has a thread of its own, since
// the native client blocks while it waits.
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

// Each is a statement, after which the node may have ended the transaction.
export const mishaps = {
  "its time runs out": "SELECT count(*), 'mishap-timeout' FROM generate_series(1, 1e10)",
  "its time has run out as it arrives": "SELECT 'mishap-late'",
  "the stream has expired": "SELECT 'mishap-expired'",
  "the answer is lost": "SELECT 'mishap-lost'",
  "a statement rolls it back": "UPDATE OR ROLLBACK purses SET coins = -1",
  "a result is too large": "SELECT zeroblob(1e7) FROM generate_series(1, 10)",
};

export async function behindProxy(device) {
  const worker = new Worker(new URL(import.meta.url), { workerData: device.url });
  const [port] = await once(worker, "message");
  worker.unref();
  return { ...device, url: `http://127.0.0.1:${port}${new URL(device.url).pathname}` };
}

// Neither this statement nor the request after it reaches the node.
export const outage = "SELECT 'mishap-outage'";
let down = false;

async function serve(request, response) {
  const body = await buffer(request);
  const mishap = /mishap-(\w+)/.exec(body)?.[1];
  const wasDown = down;
  down = mishap === "outage";
  if (down || wasDown || mishap === "dropped") return response.destroy();
  const headers = Object.fromEntries(["authorization", "x-libsql-client-version"].map((name) => [name, request.headers[name] ?? ""]));
  const send = (body) => fetch(new URL(request.url, workerData), { method: request.method, headers, body: body.length ? body : undefined });
  if (mishap === "timeout" || mishap === "late") headers["Strandline-Timeout"] = mishap === "late" ? "1" : "100";
  if (mishap === "expired") {
    const close = JSON.stringify({ baton: JSON.parse(body).baton, requests: [{ type: "close" }] });
    await fetch(new URL("v3/pipeline", workerData), { method: "POST", headers, body: close });
  }
  const reply = await send(mishap === "late" ? Buffer.concat([body, Buffer.alloc(8e6, " ")]) : body);
  const answer = Buffer.from(await reply.arrayBuffer());
  if (mishap === "lost") response.destroy();
  else response.writeHead(reply.status, { "Content-Type": "application/json" }).end(answer);
}

if (!isMainThread) {
  const server = createServer(serve).listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
}
