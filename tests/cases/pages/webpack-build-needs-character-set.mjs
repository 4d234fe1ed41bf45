// A production build of webpack must run the SDK on a page that declares no character set.
// With --control the page declares UTF-8.
import { once } from "node:events";
import fs from "node:fs";
import { createServer } from "node:http";
import { dirname, resolve } from "node:path";
import { promisify } from "node:util";
import webpack from "webpack";
import { launchBrowser } from "../../http/browser.js";
import { isControl, loadProfile, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const directory = dirname(cluster.profilePath);
  const entry = `${directory}/entry.js`;
  fs.writeFileSync(
    entry,
    `import { Client } from ${JSON.stringify(resolve("clients/typescript/dist/index.js"))};
    globalThis.getHeight = async (options) => new Client(options).getHeight();`,
  );
  const statistics = await promisify(webpack)({
    mode: "production",
    entry,
    output: { path: directory, filename: "bundle.js" },
  });
  if (statistics.hasErrors()) throw new Error(statistics.toString());

  const html = `<!doctype html>${isControl ? '<meta charset="utf-8">' : ""}<script src="/bundle.js"></script>`;
  const server = createServer(({ url }, response) => {
    if (url === "/bundle.js")
      response.setHeader("content-type", "text/javascript").end(fs.readFileSync(directory + url));
    else response.setHeader("content-type", "text/html").end(html);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const page = await (await launchBrowser()).newPage();
  await page.goto(`http://127.0.0.1:${server.address().port}/`);
  const { chainId, ledgerUrls } = await loadProfile(cluster.profilePath);
  const result = await page.evaluate((options) => globalThis.getHeight(options).catch(String), {
    chainId,
    ledgerUrls,
  });
  return { hasPassed: typeof result === "number", message: `getHeight returned ${result}` };
});
