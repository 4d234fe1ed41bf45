import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

export default defineConfig(
  // interpreter.ts is AssemblyScript.
  { ignores: ["**/dist", "tests/cases/support/interpreter.ts"] },
  js.configs.recommended,
  { languageOptions: { globals: globals.node } },
  { files: ["**/dashboard/*.js"], languageOptions: { globals: globals.browser } },
  {
    files: ["tests/cases/**/*.mjs"],
    rules: { "no-unused-vars": ["error", { ignoreRestSiblings: true }] },
  },
  {
    files: ["**/*.ts"],
    extends: [typescript.configs.strictTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
  },
);
