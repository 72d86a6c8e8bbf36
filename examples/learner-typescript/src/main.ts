// A minimal Floorguard learner. See docs/learner.md.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { Server, ServerCredentials, type ServerDuplexStream, type ServiceDefinition, status } from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import type { AdviseRequest, AdviseResponse } from "./messages.js";
import { Router } from "./router.js";

const PROTO_PATH = fileURLToPath(new URL("../../../api/learner/v1/learner.proto", import.meta.url));
const MAX_REQUEST_BYTES = 16 << 20;

/** Serves one shard leader. The cluster's CA also signs other roles, so the role must be checked. */
function serveStream(call: ServerDuplexStream<AdviseRequest, AdviseResponse>): void {
  if (call.getAuthContext().sslPeerCertificate?.subject.OU !== "guard") {
    call.emit("error", { code: status.PERMISSION_DENIED, details: "the client certificate's role is not guard" });
    return;
  }
  const router = new Router();
  call.on("data", (request: AdviseRequest) => {
    for (const feed of request.feeds) router.applyFeed(feed);
    if (request.sequence !== 0) call.write(router.proposeBatch(request.sequence, request.features));
  });
  call.on("end", () => call.end());
}

const { listen, credentials } = parseArgs({
  options: { listen: { type: "string" }, credentials: { type: "string" } },
}).values;
if (!listen || !credentials) {
  console.error("usage: node dist/main.js --listen HOST:PORT --credentials DIRECTORY");
  process.exit(2);
}
const readPem = (name: string): Buffer => readFileSync(join(credentials, name));
const keyPair = { private_key: readPem("key.pem"), cert_chain: readPem("cert.pem") };
const definitions = loadSync(PROTO_PATH, { longs: Number, enums: String, defaults: true });
const server = new Server({ "grpc.max_receive_message_length": MAX_REQUEST_BYTES });
server.addService(definitions["floorguard.learner.v1.LearnerService"] as ServiceDefinition, { advise: serveStream });
server.bindAsync(listen, ServerCredentials.createSsl(readPem("ca.pem"), [keyPair], true), (error, port) => {
  if (error) throw error;
  console.log(`listening on port ${port}`);
});
