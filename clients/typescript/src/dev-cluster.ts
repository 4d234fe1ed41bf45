/** A temporary local cluster, for tests and examples. It runs `leasehold dev`. */

import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

export interface NodeDescription {
  name: string;
  role: string;
  pid: number;
  http: string;
  command: [string, ...string[]];
}

export class DevCluster {
  readonly profilePath: string;
  readonly #children: ChildProcess[];

  private constructor(
    private readonly directory: string,
    readonly nodes: NodeDescription[],
    launcher: ChildProcess,
  ) {
    this.profilePath = join(directory, "client.toml");
    this.#children = [launcher];
  }

  /** `binary` is the path of `leasehold`. `options` are further arguments of `leasehold dev`. */
  static async start(binary = "leasehold", options: readonly string[] = []): Promise<DevCluster> {
    const directory = await mkdtemp(join(tmpdir(), "leasehold-"));
    const launcher = spawn(binary, ["dev", "--dir", directory, ...options], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    try {
      await once(launcher, "spawn");
      for await (const line of createInterface(launcher.stdout)) {
        if (!line.startsWith("ready")) continue;
        const nodes = JSON.parse(
          await readFile(join(directory, "nodes.json"), "utf8"),
        ) as NodeDescription[];
        return new DevCluster(directory, nodes, launcher);
      }
      throw new Error(`${binary} dev exited before the cluster was ready`);
    } catch (error) {
      launcher.kill();
      await rm(directory, { recursive: true });
      throw error;
    }
  }

  getNode(name: string): NodeDescription {
    const node = this.nodes.find((candidate) => candidate.name === name);
    if (!node) throw new Error(`the cluster has no node ${JSON.stringify(name)}`);
    return node;
  }

  signalNode(name: string, signal: NodeJS.Signals): void {
    process.kill(this.getNode(name).pid, signal);
  }

  /** Starts a node whose process has exited. */
  async restartNode(name: string): Promise<void> {
    const node = this.getNode(name);
    const [program, ...programArguments] = node.command;
    const child = spawn(program, programArguments, { stdio: "ignore" });
    await once(child, "spawn");
    this.#children.push(child);
    node.pid = child.pid ?? node.pid;
  }

  async stop(): Promise<void> {
    const running = this.#children.filter(
      (child) => child.exitCode === null && child.signalCode === null,
    );
    // The launcher needs SIGTERM to stop its own children. A restarted executor would drain on it.
    for (const child of running) child.kill(child === this.#children[0] ? "SIGTERM" : "SIGKILL");
    await Promise.all(running.map((child) => once(child, "exit")));
    await rm(this.directory, { recursive: true });
  }
}
