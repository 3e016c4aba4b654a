//! Generates the configuration of every node from one CSV file with a row for each node.

mod columns;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, fs::File, io::Read, net::SocketAddr, path::Path};

use anyhow::{Context, anyhow, bail, ensure};
use toml::{Table, Value};
use trackmesh_formats::csv_table::{
    self, Header, Row, check_encoding, may_be_grouped, parse_number,
};

pub(super) use self::columns::parse_key_value;
use self::columns::{BACKBONE, ID, INPUT, KeyColumn, LATITUDE, LONGITUDE, NAME, ROLE};
use super::Config;

pub const FLEET_KEY_FILE: &str = "fleet.key";
const MAX_FILE_BYTES: u64 = 8 << 20;

/// The settings of the nodes whose rows do not state them.
pub struct FleetSettings {
    pub subnet: Option<String>,
    pub rate_mbit_s: Option<f64>,
    pub multicast_group: Option<String>,
    pub backbone_rate_mbit_s: f64,
    pub has_unit_keys: bool,
    /// Applies only with `has_unit_keys`.
    pub authenticates_roots: bool,
}

#[derive(Debug, PartialEq)]
pub struct Fleet {
    /// The text of each file, by its name.
    pub files: BTreeMap<String, String>,
    pub warnings: Vec<String>,
}

struct Node {
    line: usize,
    name: String,
    is_root: bool,
    backbone: Option<SocketAddr>,
    table: Table,
}

impl Fleet {
    /// Reads the CSV file at `path`. Every configuration in the result is valid.
    pub fn load(path: &Path, settings: &FleetSettings) -> anyhow::Result<Self> {
        let load = || {
            let mut bytes = Vec::new();
            let length = File::open(path)?.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
            ensure!((length as u64) < MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
            Self::parse(&encoding_rs::UTF_8.decode(&bytes).0, settings)
        };
        load().with_context(|| path.display().to_string())
    }

    pub(super) fn parse(text: &str, settings: &FleetSettings) -> anyhow::Result<Self> {
        let to_error = |(line, message)| anyhow!("line {line}: {message}");
        let (header, rows) = csv_table::read_table(text, &["id", "role"]).map_err(to_error)?;
        let (key_columns, ignored_names) = columns::classify_columns(&header)?;
        let rows = rows.collect::<Result<Vec<_>, _>>().map_err(to_error)?;
        let describe = |name| format!("ignoring the unknown column {name:?}");
        let warnings: Vec<_> = ignored_names.iter().map(describe).collect();
        match Self::build_files(&header, &rows, &key_columns, settings) {
            Ok(fleet) => Ok(Self { warnings: [warnings, fleet.warnings].concat(), ..fleet }),
            // A missing value may be in one of them.
            Err(error) if !ignored_names.is_empty() => {
                bail!("{error:#}; the unknown columns {ignored_names:?} were ignored")
            }
            Err(error) => Err(error),
        }
    }

    fn build_files(
        header: &Header,
        rows: &[Row],
        key_columns: &[KeyColumn],
        settings: &FleetSettings,
    ) -> anyhow::Result<Self> {
        let may_group_with_points = header.may_group_with_points(rows);
        let mut nodes = BTreeMap::new();
        for row in rows {
            let node =
                build_node(&Cells { header, row, may_group_with_points }, key_columns, settings);
            let (id, node) = node.with_context(|| format!("line {}", row.line))?;
            if let Some(other) = nodes.insert(id, node) {
                bail!("line {}: id {id} is also on line {}", row.line, other.line);
            }
        }
        add_root_tier(&mut nodes, settings)?;
        let warnings = Vec::from_iter(add_replica_urls(&mut nodes)?);
        let mut id_lines = BTreeMap::from_iter(nodes.iter().map(|(&id, node)| (id, node.line)));
        let mut first: Option<(usize, Config)> = None;
        let mut files = BTreeMap::new();
        for (id, node) in nodes {
            let config = node.parse_config()?;
            if let Some((line, other)) = &first {
                let describe = || format!("line {} against line {line}", node.line);
                config.check_compatibility(other).with_context(describe)?;
            }
            for further_id in config.get_further_ids() {
                if let Some(line) = id_lines.insert(further_id.0, node.line) {
                    bail!(
                        "line {}: id {further_id} of feed.further_ids is also on line {line}",
                        node.line
                    );
                }
            }
            first.get_or_insert((node.line, config));
            let role = if node.is_root { "root" } else { "radar" };
            files.insert(format!("{role}-{id}.toml"), node.format_file());
        }
        Ok(Self { files, warnings })
    }
}

impl Node {
    fn format_file(&self) -> String {
        let Self { name, table, .. } = self;
        if name.is_empty() { table.to_string() } else { format!("# {name}\n{table}") }
    }

    /// The error omits the excerpt of the generated text, which the user has not seen.
    fn parse_config(&self) -> anyhow::Result<Config> {
        let config = toml::from_str(&self.table.to_string()).map_err(|mut error| {
            error.set_input(None);
            anyhow!("{}", error.to_string().trim().replace('\n', " "))
        });
        let config = config.and_then(|config: Config| config.resolve(Path::new("")));
        config.with_context(|| format!("line {}", self.line))
    }
}

/// Gives each root the IDs of all nodes, and the backbone addresses of the roots.
fn add_root_tier(nodes: &mut BTreeMap<u16, Node>, settings: &FleetSettings) -> anyhow::Result<()> {
    let roots = || nodes.iter().filter(|(_, node)| node.is_root);
    let replicas: Vec<i64> = roots().map(|(&id, _)| id.into()).collect();
    let radars = nodes.iter().filter(|(_, node)| !node.is_root);
    let radars: Vec<i64> = radars.map(|(&id, _)| id.into()).collect();
    let root_count = replicas.len();
    ensure!([1, 3, 5].contains(&root_count), "{root_count} rows are roots; expected 1, 3 or 5");
    let mut lines = BTreeMap::new();
    for (address, line) in roots().filter_map(|(_, node)| Some((node.backbone?, node.line))) {
        if let Some(other_line) = lines.insert(address, line) {
            bail!("line {line}: backbone {address} is also on line {other_line}");
        }
    }
    let addresses: Table = roots()
        .filter_map(|(id, node)| Some((id.to_string(), node.backbone?.to_string().into())))
        .collect();
    for Node { table, .. } in nodes.values_mut().filter(|node| node.is_root) {
        set_default(table, "replicas", replicas.clone());
        set_default(table, "radars", radars.clone());
        if !addresses.is_empty() {
            set_default(table, "backbone.addresses", addresses.clone());
            set_default(table, "backbone.rate_mbit_s", settings.backbone_rate_mbit_s);
        }
    }
    Ok(())
}

/// Gives each node the URLs of the roots, and returns a warning if a root has none.
fn add_replica_urls(nodes: &mut BTreeMap<u16, Node>) -> anyhow::Result<Option<String>> {
    let (mut urls, mut unreachable_ids) = (Vec::new(), Vec::new());
    for (id, node) in nodes.iter().filter(|(_, node)| node.is_root) {
        match node.parse_config()?.get_api_url() {
            Some(url) => urls.push(url),
            None => unreachable_ids.push(id.to_string()),
        }
    }
    for node in nodes.values_mut().filter(|_| !urls.is_empty()) {
        set_default(&mut node.table, "api.replica_urls", urls.clone());
    }
    let is_replicated = urls.len() + unreachable_ids.len() > 1;
    Ok((is_replicated && !unreachable_ids.is_empty()).then(|| {
        format!(
            "no console can fail over to root {}: set api.listen beyond loopback, or api.url",
            unreachable_ids.join(", ")
        )
    }))
}

struct Cells<'a> {
    header: &'a Header,
    row: &'a Row,
    may_group_with_points: bool,
}

impl Cells<'_> {
    /// Returns `None` if the column is absent or the cell is empty.
    fn parse_cell<T>(
        &self,
        names: &[&str],
        parse: impl FnOnce(&str) -> Result<T, &'static str>,
    ) -> anyhow::Result<Option<T>> {
        let index = names.iter().find_map(|name| self.header.find_column(name));
        let text = index.map_or("", |index| self.row.get_field(index));
        let value = (!text.is_empty()).then(|| parse(text)).transpose();
        value.map_err(|cause| anyhow!("column `{}` holds {text:?}: {cause}", names[0]))
    }

    fn get_text(&self, names: &[&str]) -> Option<String> {
        self.parse_cell(names, |text| Ok(text.to_owned())).unwrap_or_default()
    }
}

fn build_node(
    cells: &Cells<'_>,
    key_columns: &[KeyColumn],
    settings: &FleetSettings,
) -> anyhow::Result<(u16, Node)> {
    let id = cells.parse_cell(ID, parse_id)?.context("column `id` is empty")?;
    let is_root = cells.parse_cell(ROLE, |text| match text.to_lowercase().as_str() {
        role @ ("root" | "radar") => Ok(role == "root"),
        _ => Err("expected radar or root"),
    })?;
    let is_root = is_root.context("column `role` is empty")?;
    let mut table = Table::new();
    for column in key_columns {
        let parse_value = |text: &str| match column.parse_value(text)? {
            value
                if !value.is_str() && cells.may_group_with_points && may_be_grouped(text, '.') =>
            {
                Err("the point may separate thousands or decimals; write the number without it")
            }
            value => Ok(value),
        };
        if let Some(value) = cells.parse_cell(&[&column.name], parse_value)? {
            let is_set = set_default(&mut table, &column.path, value);
            ensure!(is_set, "column `{}` sets a key that another column has set", column.name);
        }
    }
    set_default(&mut table, "id", i64::from(id));
    set_shared_defaults(&mut table, settings);
    if settings.has_unit_keys && is_root {
        set_default(&mut table, "fleet_key_file", FLEET_KEY_FILE);
        if settings.authenticates_roots {
            set_default(&mut table, "authenticate_roots", true);
        }
    } else if settings.has_unit_keys {
        set_default(&mut table, "unit_key_file", format!("unit-{id}.key"));
    }
    set_transponder_inputs(&mut table, cells);
    let format = table.get("feed").and_then(|feed| feed.get("format")?.as_str());
    let is_native = format == Some("native");
    if let Some(input) = cells.get_text(INPUT).map(lowercase_scheme) {
        let (path, input) = match is_native {
            true => ("feed.listen", input.trim_start_matches("udp://")),
            false => ("feed.input", input.as_str()),
        };
        ensure!(set_default(&mut table, path, input), "both `input` and `{path}` are set");
    }
    ensure!(
        is_root || table.contains_key("feed"),
        "a radar needs the columns `format` and `input`"
    );
    ensure!(!(is_root && table.contains_key("feed")), "a root takes no feed or sensor columns");
    let path = if is_root { "position" } else { "feed.sensor.position" };
    match (cells.parse_cell(LATITUDE, parse_number)?, cells.parse_cell(LONGITUDE, parse_number)?) {
        (Some(_), Some(_)) if is_native => bail!("a native feed states its own position"),
        (Some(lat_deg), Some(lon_deg)) => {
            let is_set = set_default(&mut table, path, vec![lat_deg, lon_deg]);
            ensure!(is_set, "both `lat` and `{path}` are set");
        }
        (None, None) if !is_root => {}
        _ => bail!("a root or a fixed radar needs both of the columns `lat` and `lon`"),
    }
    let backbone = cells.parse_cell(BACKBONE, |text| text.parse().or(Err("expected IP:PORT")))?;
    ensure!(is_root || backbone.is_none(), "a radar takes no `backbone`");
    // A control character would end the comment that holds the name.
    let name =
        cells.parse_cell(NAME, |text| Ok(check_encoding(text)?.replace(char::is_control, " ")))?;
    let name = name.unwrap_or_default();
    if table.contains_key("unit") {
        set_default(&mut table, "unit.name", name.clone());
    }
    Ok((id, Node { line: cells.row.line, name, is_root, backbone, table }))
}

/// The path of a serial port keeps its letter case.
fn lowercase_scheme(mut input: String) -> String {
    let scheme_length = input.find("://").unwrap_or(0);
    input[..scheme_length].make_ascii_lowercase();
    input
}

fn set_transponder_inputs(table: &mut Table, cells: &Cells<'_>) {
    let columns = [(columns::AIS_INPUT, "ais"), (columns::ADS_B_INPUT, "basestation")];
    let inputs = columns.into_iter().filter_map(|(names, format)| {
        let input = lowercase_scheme(cells.get_text(names)?);
        Some(toml::toml! { format = format input = input })
    });
    let inputs: Vec<Table> = inputs.collect();
    if !inputs.is_empty() {
        set_default(table, "transponders", inputs);
    }
}

fn set_shared_defaults(table: &mut Table, settings: &FleetSettings) {
    let defaults = [
        ("key_file", Some("network.key".into())),
        ("data_directory", Some("/var/lib/trackmesh".into())),
        ("radio.subnet", settings.subnet.as_deref().map(Value::from)),
        ("radio.rate_mbit_s", settings.rate_mbit_s.map(Value::from)),
        ("radio.multicast_group", settings.multicast_group.as_deref().map(Value::from)),
    ];
    for (path, value) in defaults {
        if let Some(value) = value {
            set_default(table, path, value);
        }
    }
}

/// Accepts `17.0`, as spreadsheets write it, but not `1.000`, which may be 1 or 1000.
fn parse_id(text: &str) -> Result<u16, &'static str> {
    let digits = [".0", ",0", ".00", ",00"].iter().find_map(|suffix| text.strip_suffix(suffix));
    digits
        .unwrap_or(text)
        .parse()
        .or(Err("expected a whole number up to 65534, without separators"))
}

/// Sets the key at the dotted `path`. Returns `false`, and changes nothing, if it has a value.
fn set_default(table: &mut Table, path: &str, value: impl Into<Value>) -> bool {
    let Some((name, rest)) = path.split_once('.') else {
        return !table.contains_key(path) && table.insert(path.to_owned(), value.into()).is_none();
    };
    let inner = table.entry(name).or_insert(Table::new().into()).as_table_mut();
    inner.is_some_and(|inner| set_default(inner, rest, value))
}
