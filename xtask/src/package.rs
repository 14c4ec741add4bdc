//! `cargo xtask package`: a static binary, as a tarball, a Debian package and an OCI image, and the Helm chart, in `target/dist`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use crate::{cargo, image, licences, output, root, run};

/// Releases are built with this one. A `rust-toolchain.toml` would make every other build download it, even where the
/// same compiler is installed as "stable".
const COMPILER: &str = "1.95.0";
const VERSION: &str = env!("CARGO_PKG_VERSION");

pub fn package() -> Result<()> {
    let compiler = output(Command::new("rustc").arg("--version"))?;
    ensure!(
        compiler.starts_with(&format!("rustc {COMPILER} ")),
        "releases are built with Rust {COMPILER}; run `cargo +{COMPILER} xtask package`"
    );
    let (notices, host) =
        (licences::notices()?, output(Command::new("rustc").args(["--print", "host-tuple"]))?);
    let (binary, dist) = (build(host.trim())?, root().join("target/dist"));
    if dist.exists() {
        fs::remove_dir_all(&dist)?;
    }

    let name = format!("shoal-{VERSION}-{}-linux", std::env::consts::ARCH);
    let (plain, debian) = (dist.join(&name), dist.join("debian"));
    let units = debian.join("usr/lib/systemd/system");
    fs::create_dir_all(&units)?;
    install(&binary, &plain, &["--strip"])?;
    for name in ["shoal.service", "shoal-agent.service"] {
        let unit = fs::read_to_string(root().join("deploy").join(name))?;
        fs::write(plain.join(name), &unit)?;
        fs::write(units.join(name), unit.replace("/usr/local/bin/", "/usr/bin/"))?;
    }
    add_documents(&plain, &notices)?;
    let tarball = format!("{name}.tar.gz");
    run(Command::new("tar")
        .args(["--owner=0", "--group=0", "--mode=go=rX", "-czf", &tarball, &name])
        .current_dir(&dist))?;

    install(&binary, &debian.join("usr/bin"), &["--strip"])?;
    add_documents(&debian.join("usr/share/doc/shoal"), &notices)?;
    pack_for_debian(&debian, &dist)?;

    pack_image(&binary, &notices, &dist.join(format!("{name}.oci.tar")))?;
    // What `helm package` would make. The chart's alerts are a link.
    run(Command::new("tar")
        .args(["--owner=0", "--group=0", "--dereference", "--transform=s/^chart/shoal/", "-czf"])
        .args([&dist.join(format!("shoal-{VERSION}.tgz")), Path::new("chart")])
        .current_dir(root().join("deploy")))?;

    [plain, debian].into_iter().try_for_each(fs::remove_dir_all)?;
    run(Command::new("sh").args(["-c", "sha256sum shoal* | tee SHA256SUMS"]).current_dir(&dist))
}

/// `cargo xtask image`: only the image, of a static binary that is there already.
pub fn image_of(binary: &str, archive: &str) -> Result<()> {
    pack_image(Path::new(binary), &licences::notices()?, &std::path::absolute(archive)?)
}

fn pack_image(binary: &Path, notices: &str, archive: &Path) -> Result<()> {
    let tree = archive.with_extension("tree");
    install(binary, &tree.join("usr/local/bin"), &["--strip"])?;
    let documents = tree.join("usr/share/doc/shoal");
    install(&root().join("LICENSE"), &documents, &["--mode=644"])?;
    fs::write(documents.join("THIRD-PARTY-LICENSES"), notices)?;
    image::pack(&tree, VERSION, archive)
}

/// Naming the target keeps the flag from procedural macros, which cannot be static.
fn build(host: &str) -> Result<PathBuf> {
    let arguments =
        format!("build --profile packaged --locked --package shoal --target {host} --target-dir target");
    run(cargo(&arguments).env("RUSTFLAGS", "-C target-feature=+crt-static"))?;
    Ok(root().join(format!("target/{host}/packaged/shoal")))
}

fn add_documents(folder: &Path, notices: &str) -> Result<()> {
    for name in ["CHANGELOG.md", "LICENSE", "README.md", "SECURITY.md"] {
        install(&root().join(name), folder, &["--mode=644"])?;
    }
    fs::write(folder.join("THIRD-PARTY-LICENSES"), notices)?;
    run(Command::new("cp").arg("-r").arg(root().join("docs")).arg(folder))
}

fn pack_for_debian(tree: &Path, dist: &Path) -> Result<()> {
    let (sources, folder) = (root().join("deploy/debian"), tree.join("DEBIAN"));
    for script in ["postinst", "prerm"] {
        install(&sources.join(script), &folder, &[])?;
    }
    let architecture = output(Command::new("dpkg").arg("--print-architecture"))?;
    let control = fs::read_to_string(sources.join("control"))?;
    // To Debian, it is a tilde that puts a version before its release.
    let version = VERSION.replace('-', "~");
    fs::write(folder.join("control"), format!("{control}Version: {version}\nArchitecture: {architecture}"))?;
    run(Command::new("chmod").args(["-R", "go=rX"]).arg(tree))?;
    run(Command::new("dpkg-deb").args(["--root-owner-group", "-Zxz", "--build"]).args([tree, dist]))
}

fn install(file: &Path, folder: &Path, options: &[&str]) -> Result<()> {
    run(Command::new("install").args(options).arg("-Dt").args([folder, file]))
}
