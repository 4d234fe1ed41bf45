//! Sets the shared library's linker options.

fn main() {
    let argument = match std::env::var("CARGO_CFG_TARGET_OS").as_deref() {
        // Keeps the library mapped after `dlclose`, because a name lookup can outlive its client.
        Ok("linux" | "android") => "-z,nodelete",
        // A program would otherwise look for the library in the directory in which it was built.
        Ok("macos") => "-install_name,@rpath/libleasehold_ffi.dylib",
        _ => return,
    };
    println!("cargo::rustc-cdylib-link-arg=-Wl,{argument}");
}
