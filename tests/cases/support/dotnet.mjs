// Builds the C# programs of cases. The .NET 8 SDK must be on the PATH: see scripts/find-dotnet.
import { cp, writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { runProgram } from "./case.mjs";

/** Compiles the C# file at `sourceUrl` with the checkout's SDK. Returns the path of the assembly. */
export async function compileAssembly(cluster, sourceUrl) {
  const directory = join(cluster.directory, "csharp");
  await cp("clients/csharp", directory, {
    recursive: true,
    filter: (path) => !/\/(bin|obj)$/.test(path),
  });
  await cp(sourceUrl, join(directory, "case/Program.cs"));
  await writeFile(
    join(directory, "case/Case.csproj"),
    `<Project Sdk="Microsoft.NET.Sdk"><PropertyGroup>
    <OutputType>Exe</OutputType><TargetFramework>net8.0</TargetFramework><UseAppHost>false</UseAppHost>
    <InvariantGlobalization>true</InvariantGlobalization><ImplicitUsings>enable</ImplicitUsings></PropertyGroup>
    <ItemGroup><ProjectReference Include="../src/Leasehold.Client.csproj" /></ItemGroup></Project>`,
  );
  const options = [
    "-c",
    "Release",
    "-o",
    "output",
    "--disable-build-servers",
    `-p:NativeDirectory=${resolve("target/release")}`,
  ];
  await runProgram("dotnet", ["build", "case", ...options], { cwd: directory }).catch((error) => {
    throw new Error(`dotnet build failed: ${error.stdout || error.message}`);
  });
  return join(directory, "output/Case.dll");
}
