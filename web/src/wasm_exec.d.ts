// Go's glue for WebAssembly, which package bundle supplies.
declare module 'wasm_exec' {}

declare class Go {
  importObject: WebAssembly.Imports
  run(instance: WebAssembly.Instance): Promise<void>
}
