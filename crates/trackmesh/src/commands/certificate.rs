//! `trackmesh certificate`.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use trackmesh_runtime::{
    certificate::{CertificateAuthority, PermittedName},
    config::{Config, resolve_path},
};

use super::{
    outcome::Outcome,
    output::print_line,
    unit_key_files::{issue_unit_keys, names_unit_keys},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Node configurations. Each that serves TLS and has no certificate gets one, and each
    /// that names a missing unit_key_file gets that
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// A further host name or IP address under which clients reach the nodes. Can be repeated
    #[arg(long = "name", value_name = "HOST", value_parser = parse_host)]
    names: Vec<String>,
    /// The directory of ca.key and ca.crt, which are created if they are absent
    /// [default: that of the first FILE]
    #[arg(long, value_name = "DIRECTORY")]
    ca_directory: Option<PathBuf>,
    /// Limits a new ca.crt to a domain, an address or a range such as 10.0.0.0/8. Can be repeated
    /// [default: the host names of the nodes, their radio subnet, and the /24 or /64 of each address]
    #[arg(long = "permit", value_name = "NAME", value_parser = parse_permitted_name)]
    permitted_names: Vec<PermittedName>,
    /// Replace existing certificates and their keys
    #[arg(long)]
    overwrite: bool,
}

fn parse_host(text: &str) -> Result<String, &'static str> {
    let is_name = text.chars().all(|c| c.is_ascii_alphanumeric() || "-._*".contains(c));
    let is_valid = (is_name && !text.is_empty()) || text.parse::<IpAddr>().is_ok();
    is_valid.then(|| text.to_lowercase()).ok_or("expected a host without a scheme or a port")
}

fn parse_permitted_name(text: &str) -> Result<PermittedName, &'static str> {
    match text.parse().or_else(|_| text.parse::<IpAddr>().map(Into::into)) {
        Ok(network) => Ok(PermittedName::Network(network)),
        Err(_) => Ok(PermittedName::Domain(parse_host(text.trim_start_matches(['*', '.']))?)),
    }
}

/// Leaves room for later nodes in the same subnets.
fn list_default_permits<'a>(
    configs: &[Config],
    names: impl Iterator<Item = &'a String>,
) -> Vec<PermittedName> {
    let mut texts =
        BTreeSet::from_iter(configs.iter().map(|it| it.radio.subnet.trunc().to_string()));
    let is_in_radio_subnet = |address| configs.iter().any(|it| it.radio.subnet.contains(&address));
    texts.extend(names.filter_map(|name| match name.parse() {
        Ok(IpAddr::V4(address)) if is_in_radio_subnet(address) => None,
        Ok(IpAddr::V4(address)) => Some(format!("{}/24", address & Ipv4Addr::from_bits(!0 << 8))),
        Ok(IpAddr::V6(address)) => Some(format!("{}/64", address & Ipv6Addr::from_bits(!0 << 64))),
        Err(_) => Some(name.clone()),
    }));
    texts.iter().flat_map(|text| parse_permitted_name(text)).collect()
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    // Nodes that name one certificate file get one certificate with the names of all.
    let mut requests = BTreeMap::new();
    let mut earlier_paths = Vec::<[PathBuf; 2]>::new();
    let configs = arguments.files.iter().map(|path| Config::load_any_role(path));
    let configs = configs.collect::<anyhow::Result<Vec<_>>>()?;
    for (path, config) in arguments.files.iter().zip(&configs) {
        let Some(files) = config.api.get_tls_files() else { continue };
        let paths = [&files.certificate_file, &files.key_file].map(|path| resolve_path(path));
        ensure!(
            earlier_paths.iter().all(|other| (other[0] == paths[0]) == (other[1] == paths[1])),
            "{} shares only one of api.tls_certificate_file and api.tls_key_file with an earlier \
             FILE; share both or neither",
            path.display()
        );
        let entry = requests.entry(paths[0].clone());
        earlier_paths.push(paths);
        entry.or_insert((files, arguments.names.clone())).1.extend(config.list_api_names());
    }
    ensure!(
        !requests.is_empty() || configs.iter().any(names_unit_keys),
        "no FILE serves TLS: each has api.listen on loopback or an api.tls_proxy, and no \
         api.tls_certificate_file. None names a unit_key_file or a fleet_key_file"
    );
    for (files, _) in requests.values() {
        let path = &files.certificate_file;
        ensure!(
            arguments.overwrite || path.exists() == files.key_file.exists(),
            "only one of {} and {} exists; --overwrite replaces it",
            path.display(),
            files.key_file.display()
        );
    }
    let default_directory = arguments.files[0].with_file_name("");
    let directory = arguments.ca_directory.unwrap_or(default_directory);
    ensure!(
        arguments.permitted_names.is_empty() || !directory.join("ca.crt").exists(),
        "--permit limits only a new ca.crt; delete the present one, and give the clients the new one"
    );
    if !directory.join("ca.crt").exists()
        && (!requests.is_empty() || !arguments.permitted_names.is_empty())
    {
        let mut permitted_names = arguments.permitted_names;
        if permitted_names.is_empty() {
            let names = requests.values().flat_map(|(_, names)| names);
            permitted_names = list_default_permits(&configs, names);
        }
        // A node that listens on all addresses is also reached by these.
        let local_names = ["localhost", "127.0.0.1", "::1"];
        permitted_names.extend(local_names.into_iter().flat_map(parse_permitted_name));
        let trial = CertificateAuthority::create_ephemeral(&permitted_names)?;
        for name in requests.values().flat_map(|(_, names)| names) {
            trial
                .sign_certificate(std::slice::from_ref(name))
                .with_context(|| format!("add --permit {name}"))?;
        }
        open_authority(&directory, &permitted_names)?;
    }
    issue_unit_keys(&configs, &directory)?;
    for (files, mut names) in requests.into_values() {
        let path = &files.certificate_file;
        if path.exists() && !arguments.overwrite {
            print_line(format!("kept {}; --overwrite replaces it", path.display()))?;
            continue;
        }
        names.sort();
        names.dedup();
        let description = format!("wrote {} for {}", path.display(), names.join(", "));
        open_authority(&directory, &[])?.issue_certificate(names, &files).context(
            "to permit more, delete ca.crt, name all with --permit, and give the clients the new one",
        )?;
        print_line(description)?;
    }
    Ok(Outcome::Success)
}

fn open_authority(
    directory: &Path,
    permitted_names: &[PermittedName],
) -> anyhow::Result<CertificateAuthority> {
    let [key_file, certificate_file] = ["ca.key", "ca.crt"].map(|name| directory.join(name));
    let [key_name, certificate_name] = [&key_file, &certificate_file].map(|path| path.display());
    if !key_file.exists() {
        ensure!(
            !certificate_file.exists(),
            "{certificate_name} exists without {key_name}; name the directory of both with \
             --ca-directory"
        );
        CertificateAuthority::create_key_file(&key_file)?;
    }
    let mut authority = CertificateAuthority::read_key_file(&key_file, permitted_names)?;
    if certificate_file.exists() {
        authority.adopt_certificate(&certificate_file)?;
    } else {
        authority.write_certificate(&certificate_file)?;
        print_line(format!("wrote {certificate_name} for clients; keep {key_name} off the nodes"))?;
    }
    Ok(authority)
}
