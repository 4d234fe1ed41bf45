// Runs one container of a pod under bubblewrap: as the pod's user, as process 1, without privileges.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { callApi } from "./api.mjs";

/** The proxy's image cannot be pulled, so this machine's nginx stands in for it. */
function openImage(name) {
  if (name.includes("/nginx:")) {
    const roots = ["/usr", "/lib", "/lib64"].filter(fs.existsSync);
    return {
      roots,
      args: [],
      env: ["PATH=/sbin"],
      files: ["--ro-bind", "bin/nginx", "/sbin/nginx"],
    };
  }
  assert.equal(name.split(":").at(-1), fs.readFileSync("image/tag", "utf8").trim());
  const { args, env } = JSON.parse(fs.readFileSync("image/bundle/config.json")).process;
  const root = "image/bundle/rootfs";
  return { roots: fs.readdirSync(root).map((entry) => `${root}/${entry}`), args, env, files: [] };
}

/** Returns the directory of each volume by name, or undefined if the object of one is deleted. */
export async function createVolumes({ metadata, spec }, podDirectory) {
  const getObject = (kind, name) =>
    callApi(`/api/v1/namespaces/${metadata.namespace}/${kind}/${name}`);
  const directories = {};
  for (const { name, configMap, secret, emptyDir, persistentVolumeClaim } of spec.volumes) {
    let directory = `${podDirectory}/${name}`;
    if (persistentVolumeClaim) {
      const claim = await getObject("persistentvolumeclaims", persistentVolumeClaim.claimName);
      const volume = await callApi(`/api/v1/persistentvolumes/${claim.spec.volumeName}`);
      directory = volume.spec.hostPath.path;
    }
    fs.mkdirSync(directory, { recursive: true });
    fs.chownSync(directory, 0, spec.securityContext.fsGroup);
    fs.chmodSync(directory, 0o2775);
    directories[name] = directory;
    if (persistentVolumeClaim || emptyDir) continue;
    const object = await (secret
      ? getObject("secrets", secret.secretName)
      : getObject("configmaps", configMap.name));
    if (!object) return undefined;
    for (const [key, value] of Object.entries(object.data)) {
      const options = {
        encoding: secret ? "base64" : "utf8",
        mode: (secret ?? configMap).defaultMode,
      };
      fs.writeFileSync(`${directory}/${key}`, value, options);
    }
  }
  return directories;
}

function readField({ metadata, spec }, fieldPath) {
  const label = fieldPath.match(/^metadata\.labels\['(.*)'\]$/)?.[1];
  if (label) return metadata.labels[label] ?? "";
  return { "metadata.name": metadata.name, "spec.nodeName": spec.nodeName }[fieldPath];
}

/** Resolves to the ID of its process 1, and the promise of its exit code. */
export async function startContainer(pod, container, { networkPath, volumes, logPath }) {
  const image = openImage(container.image);
  const variables = Object.fromEntries(image.env.map((entry) => entry.split("=")));
  const expandText = (text) => text.replace(/\$\((\w+)\)/g, (_, name) => variables[name]);
  for (const { name, value, valueFrom } of container.env ?? []) {
    variables[name] = valueFrom ? readField(pod, valueFrom.fieldRef.fieldPath) : expandText(value);
  }
  const mounts = (container.volumeMounts ?? []).flatMap((mount) => [
    mount.readOnly ? "--ro-bind" : "--bind",
    path.join(volumes[mount.name], expandText(mount.subPathExpr ?? "")),
    mount.mountPath,
  ]);
  // The image's /etc is copied file by file, because a mount point cannot be added to a read-only one.
  const listFiles = (root) =>
    root.endsWith("/etc") ? fs.readdirSync(root).map((entry) => `${root}/${entry}`) : [root];
  const roots = image.roots.flatMap(listFiles);
  const { runAsUser, runAsGroup } = pod.spec.securityContext;
  const command = [
    [`--net=${networkPath}`, "setpriv", "--reuid", runAsUser, "--regid", runAsGroup],
    ["--clear-groups", "--no-new-privs", "bin/bwrap", "--info-fd", 3, "--clearenv"],
    ["--unshare-user", "--unshare-pid", "--unshare-ipc", "--as-pid-1", "--cap-drop", "ALL"],
    roots.flatMap((root) => ["--ro-bind", root, root.replace("image/bundle/rootfs", "")]),
    [...image.files, "--ro-bind", "/etc/resolv.conf", "/etc/resolv.conf"],
    ["--proc", "/proc", "--dev", "/dev", ...mounts, "--chdir", "/"],
    container.securityContext.readOnlyRootFilesystem ? ["--remount-ro", "/"] : [],
    Object.entries(variables).flatMap((entry) => ["--setenv", ...entry]),
    [...(container.command ?? image.args), ...(container.args ?? [])].map(expandText),
  ];
  const log = fs.openSync(logPath, "a");
  const child = spawn("nsenter", command.flat().map(String), {
    stdio: ["ignore", log, log, "pipe"],
  });
  fs.closeSync(log);
  const exitCode = once(child, "exit").then(([code]) => code);
  const information = Buffer.concat(await child.stdio[3].toArray()).toString();
  assert.ok(information, `bwrap failed: see ${logPath}`);
  return { pid: JSON.parse(information)["child-pid"], exitCode };
}
