/** A cluster with TLS, and certificates from a second authority that stands for a public one. Needs openssl. */
import fs from "node:fs";
import https from "node:https";
import { runShell } from "./case.mjs";
import { Cluster, replaceInFile } from "./cluster.mjs";

/** Returns `{ status, body }`, with status 0 after an error. */
export function requestText(url, options) {
  return new Promise((resolve) => {
    const request = https.get(
      url,
      { agent: false, timeout: 2000, ...options },
      async (response) => {
        resolve({
          status: response.statusCode,
          body: Buffer.concat(await response.toArray()).toString(),
        });
      },
    );
    request
      .on("timeout", () => request.destroy())
      .on("error", (error) => resolve({ status: 0, body: error.message }));
  });
}

/** As `Cluster.create`, and continues its chain with `leasehold dev --tls`. No node runs afterwards. */
export async function createTlsCluster({ executorCount = 1 } = {}) {
  const cluster = await Cluster.create({ executorCount, mtu: 1500 });
  await cluster.startSupervisor(["--executors", executorCount, "--tls"]);
  await cluster.stopSupervisor();
  for (const node of cluster.nodes) node.http = node.http.replace("http:", "https:");
  const ca = fs.readFileSync(`${cluster.directory}/tls/ca.pem`);
  // A name that no public certificate has selects the deployment's own.
  cluster.requestPrivately = (node, path) =>
    requestText(`${node.http}${path}`, {
      ca,
      servername: "private.invalid",
      checkServerIdentity() {},
    });
  cluster.isReady = async (node) =>
    (await cluster.requestPrivately(node, "/readyz")).status === 200;
  return cluster;
}

/** Does what `public_ca` in hosts.toml does: nodes serve `public/`, and the profiles trust both authorities. */
export function enablePublicCertificates(cluster) {
  const { directory } = cluster;
  runShell(`cd ${directory}; mkdir issuer public; cd issuer; touch index.txt; echo 01 >serial
    printf '[ca]\\ndefault_ca=c\\n[c]\\ndatabase=index.txt\\nserial=serial\\nnew_certs_dir=.\\ndefault_md=sha256\\npolicy=p\\nunique_subject=no\\ncopy_extensions=copy\\n[p]\\ncommonName=supplied\\n' >ca.cnf
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=issuer -days 30 -keyout issuer.key -out issuer.pem 2>&1
    cat ../tls/ca.pem issuer.pem >../tls/both.pem`);
  for (const node of cluster.nodes)
    fs.appendFileSync(
      node.config,
      `\n[tls.public]\ncertificate = "${directory}/public/tls.crt"\nkey = "${directory}/public/tls.key"\n`,
    );
  for (const profile of ["client", "admin"])
    replaceInFile(`${directory}/${profile}.toml`, "tls/ca.pem", "tls/both.pem");
}

let issuedCount = 0;

/** Issues a certificate, and publishes it as Kubernetes updates a mounted secret: by replacing one symbolic link. */
export function publishCertificate(cluster, subjectAltName, validitySeconds = 86400) {
  const formatTime = (offsetSeconds) =>
    new Date(Date.now() + offsetSeconds * 1000).toISOString().replace(/[-:T]|\.\d+/g, "");
  const version = `..version-${++issuedCount}`;
  runShell(`cd ${cluster.directory}/issuer; output=../public/${version}; mkdir $output
    openssl req -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=${subjectAltName} -keyout $output/tls.key -out request.pem 2>&1
    openssl ca -batch -notext -config ca.cnf -cert issuer.pem -keyfile issuer.key -startdate ${formatTime(-3600)} -enddate ${formatTime(validitySeconds)} -in request.pem -out $output/tls.crt 2>&1
    chmod 440 $output/*; cd ../public; ln -s ${version} ..next; mv -T ..next ..data; ln -sf ..data/tls.crt ..data/tls.key .`);
}
