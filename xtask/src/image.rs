//! An OCI image of a static binary, made with `tar` and no daemon. The same binary and authorities give the same digest.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::{output, root, run};

const USER: u32 = 10001;
/// Debian's copy of Mozilla's list. The bundle in /etc would also have whatever the builder's machine has been told to trust.
const AUTHORITIES: &str = "/usr/share/ca-certificates/mozilla";

/// `tree` has the binary in `usr/local/bin`, and is used up. The archive is an OCI layout that `docker load` reads too.
pub fn pack(tree: &Path, version: &str, archive: &Path) -> Result<()> {
    furnish(tree)?;
    let layout = archive.with_extension("layout");
    let (blobs, layer) = (layout.join("blobs/sha256"), layout.join("layer"));
    fs::create_dir_all(&blobs)?;
    run(tar(tree, &layer, 0).arg("-c").args(["etc", "usr", "var"]))?;
    // A new volume takes its owner from the image.
    fs::create_dir(tree.join("var/lib/shoal"))?;
    run(tar(tree, &layer, USER).args(["-r", "var/lib/shoal"]))?;
    let unpacked = digest_of(&layer)?;
    run(Command::new("gzip").arg("--no-name").arg(&layer))?;

    let add = |file: &Path, kind: &str| -> Result<Value> {
        let (digest, size) = (digest_of(file)?, file.metadata()?.len());
        fs::rename(file, blobs.join(&digest))?;
        let kind = format!("application/vnd.oci.image.{kind}");
        Ok(json!({ "mediaType": kind, "digest": format!("sha256:{digest}"), "size": size }))
    };
    let write = |name: &str, document: Value| {
        fs::write(layout.join(name), document.to_string()).map(|()| layout.join(name))
    };
    let layer = add(&layer.with_extension("gz"), "layer.v1.tar+gzip")?;
    let config = add(&write("config", config(version, &unpacked)?)?, "config.v1+json")?;
    let kind = "application/vnd.oci.image.manifest.v1+json";
    let manifest = json!({ "schemaVersion": 2, "mediaType": kind, "config": config, "layers": [layer] });
    let mut manifest = add(&write("manifest", manifest)?, "manifest.v1+json")?;
    manifest["annotations"] = json!({
        "org.opencontainers.image.ref.name": version,
        "io.containerd.image.name": format!("docker.io/library/shoal:{version}"),
    });
    write("index.json", json!({ "schemaVersion": 2, "manifests": [manifest] }))?;
    write("oci-layout", json!({ "imageLayoutVersion": "1.0.0" }))?;
    let path = |blob: &Value| format!("blobs/{}", blob["digest"].as_str().unwrap_or("").replace(':', "/"));
    let tags = [format!("shoal:{version}")];
    write("manifest.json", json!([{ "Config": path(&config), "RepoTags": tags, "Layers": [path(&layer)] }]))?;

    run(tar(&layout, archive, 0).args(["-c", "oci-layout", "index.json", "manifest.json", "blobs"]))?;
    Ok([tree, &layout].into_iter().try_for_each(fs::remove_dir_all)?)
}

/// There is no shell. Object stores and token providers need the authorities.
fn furnish(tree: &Path) -> Result<()> {
    for folder in ["etc/ssl/certs", "var/lib", "usr/share/doc/ca-certificates"] {
        fs::create_dir_all(tree.join(folder))?;
    }
    let listed = fs::read_dir(AUTHORITIES).context("the image needs Debian's package ca-certificates")?;
    let mut files = listed.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.sort();
    let bundle = files.iter().map(fs::read_to_string).collect::<Result<Vec<_>, _>>()?.join("\n");
    fs::write(tree.join("etc/ssl/certs/ca-certificates.crt"), bundle)?;
    let copyright = "usr/share/doc/ca-certificates/copyright";
    fs::copy(Path::new("/").join(copyright), tree.join(copyright))?;
    let users = format!("root:x:0:0::/:/nonexistent\nshoal:x:{USER}:{USER}::/var/lib/shoal:/nonexistent\n");
    fs::write(tree.join("etc/passwd"), users)?;
    Ok(fs::write(tree.join("etc/group"), format!("root:x:0:\nshoal:x:{USER}:\n"))?)
}

/// What deploy/Dockerfile declares.
fn config(version: &str, unpacked_layer: &str) -> Result<Value> {
    let architecture = output(Command::new("dpkg").arg("--print-architecture"))?;
    ensure!(["amd64", "arm64"].contains(&architecture.trim()), "images are built only on amd64 and arm64");
    let commit = output(Command::new("git").args(["rev-parse", "HEAD"]).current_dir(root()))?;
    Ok(json!({
        "architecture": architecture.trim(),
        "os": "linux",
        "rootfs": { "type": "layers", "diff_ids": [format!("sha256:{unpacked_layer}")] },
        "config": {
            "User": format!("{USER}:{USER}"),
            "Env": ["PATH=/usr/local/bin", "SHOAL_DATA_DIR=/var/lib/shoal"],
            "Volumes": { "/var/lib/shoal": {} },
            "ExposedPorts": { "9092/tcp": {}, "9093/tcp": {}, "9093/udp": {}, "9094/tcp": {} },
            "Entrypoint": ["shoal"],
            "Cmd": ["broker"],
            "Labels": {
                "org.opencontainers.image.version": version,
                "org.opencontainers.image.revision": commit.trim(),
                "org.opencontainers.image.licenses": env!("CARGO_PKG_LICENSE"),
            },
        },
    }))
}

fn tar(folder: &Path, archive: &Path, owner: u32) -> Command {
    let mut tar = Command::new("tar");
    tar.args(["--sort=name", "--mtime=@0", "--numeric-owner", "--mode=u=rwX,go=rX"]);
    tar.args([format!("--owner={owner}"), format!("--group={owner}")])
        .arg("-f")
        .arg(archive)
        .current_dir(folder);
    tar
}

fn digest_of(file: &Path) -> Result<String> {
    Ok(output(Command::new("sha256sum").stdin(fs::File::open(file)?))?[..64].to_owned())
}
