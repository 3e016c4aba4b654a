//! Generates the configuration of every node from one CSV file with a row for each node.

use std::{collections::BTreeMap, fs::File, io::Read, net::SocketAddr, path::Path};

use anyhow::{Context, anyhow, bail, ensure};
use toml::{Table, Value};
use trackmesh_formats::csv_table::{self, Header, Row, is_same_name, parse_number};

use super::Config;

const MAX_FILE_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy)]
enum Kind {
    Text,
    /// Text whose case does not matter.
    Keyword,
    Number,
}

/// The columns that `build_node` interprets. The first name is the documented one.
const ID: &[&str] = &["id"];
const ROLE: &[&str] = &["role"];
const NAME: &[&str] = &["name"];
const LATITUDE: &[&str] = &["lat", "latitude"];
const LONGITUDE: &[&str] = &["lon", "longitude", "long", "lng"];
const BACKBONE: &[&str] = &["backbone"];
const INPUT: &[&str] = &["input"];

/// The columns that set one key each: the column, the path of the key, and its type.
const KEY_COLUMNS: [(&str, &str, Kind); 13] = [
    ("format", "feed.format", Kind::Keyword),
    ("navigation", "feed.navigation", Kind::Keyword),
    ("range_km", "feed.sensor.range_km", Kind::Number),
    ("scan_period_s", "feed.sensor.scan_period_s", Kind::Number),
    ("heading_deg", "feed.sensor.heading_deg", Kind::Number),
    ("domain", "feed.sensor.domain", Kind::Keyword),
    ("clock", "feed.sensor.clock", Kind::Keyword),
    ("range_sigma_m", "feed.sensor.errors.range_sigma_m", Kind::Number),
    ("bearing_sigma_deg", "feed.sensor.errors.bearing_sigma_deg", Kind::Number),
    ("velocity_sigma_mps", "feed.sensor.errors.velocity_sigma_mps", Kind::Number),
    ("api_listen", "api.listen", Kind::Text),
    ("api_token_file", "api.token_file", Kind::Text),
    ("data_directory", "data_directory", Kind::Text),
];

/// The settings that all nodes share.
pub struct FleetSettings {
    pub subnet: String,
    pub rate_mbit_s: f64,
    pub multicast_group: Option<String>,
    pub backbone_rate_mbit_s: f64,
}

#[derive(Debug, PartialEq)]
pub struct Fleet {
    /// The text of each file, by its name.
    pub files: BTreeMap<String, String>,
    pub ignored_columns: Vec<String>,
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
        let ignored_columns = list_ignored_columns(&header)?;
        let mut nodes = BTreeMap::new();
        for row in rows {
            let row = row.map_err(to_error)?;
            let node = build_node(&Cells { header: &header, row: &row }, settings);
            let (id, node) = node.with_context(|| format!("line {}", row.line))?;
            if let Some(other) = nodes.insert(id, node) {
                bail!("line {}: id {id} is also on line {}", row.line, other.line);
            }
        }
        let roots = || nodes.iter().filter(|(_, node)| node.is_root);
        let replicas: Vec<i64> = roots().map(|(&id, _)| id.into()).collect();
        let root_count = replicas.len();
        ensure!([1, 3, 5].contains(&root_count), "{root_count} rows are roots; expected 1, 3 or 5");
        let addresses: Table = roots()
            .filter_map(|(id, node)| Some((id.to_string(), node.backbone?.to_string().into())))
            .collect();
        let mut files = BTreeMap::new();
        for (id, Node { line, name, is_root, mut table, .. }) in nodes {
            if is_root {
                set_key(&mut table, "replicas", replicas.clone());
            }
            if is_root && !addresses.is_empty() {
                set_key(&mut table, "backbone.addresses", addresses.clone());
                set_key(&mut table, "backbone.rate_mbit_s", settings.backbone_rate_mbit_s);
            }
            let title = if name.is_empty() { name } else { format!("# {name}\n") };
            let text = format!("{title}{table}");
            check_text(&text).with_context(|| format!("line {line}"))?;
            files.insert(format!("{}-{id}.toml", if is_root { "root" } else { "radar" }), text);
        }
        Ok(Self { files, ignored_columns })
    }
}

/// The error omits the excerpt of the generated text, which the user has not seen.
fn check_text(text: &str) -> anyhow::Result<()> {
    let error = Config::parse(text, Path::new("")).err();
    error.map_or(Ok(()), |error| match error.downcast_ref::<toml::de::Error>() {
        Some(error) => Err(anyhow!("{}", error.message())),
        None => Err(error),
    })
}

fn list_ignored_columns(header: &Header) -> anyhow::Result<Vec<String>> {
    let interpreted = [ID, ROLE, NAME, LATITUDE, LONGITUDE, BACKBONE, INPUT];
    let keyed = KEY_COLUMNS.iter().map(|(column, ..)| std::slice::from_ref(column));
    let mut remaining: Vec<_> = header.list_names().filter(|name| !name.is_empty()).collect();
    for names in interpreted.into_iter().chain(keyed) {
        let is_match = |field: &mut &str| names.iter().any(|name| is_same_name(field, name));
        let match_count = remaining.extract_if(.., is_match).count();
        ensure!(match_count <= 1, "the header has column `{}` {match_count} times", names[0]);
    }
    Ok(remaining.into_iter().map(String::from).collect())
}

struct Cells<'a> {
    header: &'a Header,
    row: &'a Row,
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

fn build_node(cells: &Cells<'_>, settings: &FleetSettings) -> anyhow::Result<(u16, Node)> {
    let id = cells.parse_cell(ID, parse_id)?.context("column `id` is empty")?;
    let is_root = cells.parse_cell(ROLE, |text| match text.to_lowercase().as_str() {
        role @ ("root" | "radar") => Ok(role == "root"),
        _ => Err("expected radar or root"),
    })?;
    let is_root = is_root.context("column `role` is empty")?;
    let mut table = Table::new();
    set_key(&mut table, "id", i64::from(id));
    set_key(&mut table, "key_file", "network.key");
    set_key(&mut table, "data_directory", "/var/lib/trackmesh");
    set_key(&mut table, "radio.subnet", settings.subnet.as_str());
    set_key(&mut table, "radio.rate_mbit_s", settings.rate_mbit_s);
    if let Some(group) = &settings.multicast_group {
        set_key(&mut table, "radio.multicast_group", group.as_str());
    }
    for (column, path, kind) in KEY_COLUMNS {
        let value = cells.parse_cell(&[column], |text| match kind {
            Kind::Text => Ok(Value::from(text)),
            Kind::Keyword => Ok(text.to_lowercase().into()),
            Kind::Number => parse_number(text).map(Value::from),
        })?;
        value.into_iter().for_each(|value| set_key(&mut table, path, value));
    }
    let is_native = cells.get_text(&["format"]).is_some_and(|f| f.eq_ignore_ascii_case("native"));
    match cells.get_text(INPUT).map(|input| input.to_lowercase()) {
        Some(input) if is_native => {
            set_key(&mut table, "feed.listen", input.trim_start_matches("udp://"));
        }
        Some(input) => set_key(&mut table, "feed.input", input),
        None => ensure!(is_root, "a radar needs the column `input`"),
    }
    ensure!(!(is_root && table.contains_key("feed")), "a root takes no feed or sensor columns");
    let path = if is_root { "position" } else { "feed.sensor.position" };
    match (cells.parse_cell(LATITUDE, parse_number)?, cells.parse_cell(LONGITUDE, parse_number)?) {
        (Some(_), Some(_)) if is_native => bail!("a native feed states its own position"),
        (Some(lat_deg), Some(lon_deg)) => set_key(&mut table, path, vec![lat_deg, lon_deg]),
        (None, None) if !is_root => {}
        _ => bail!("a root or a fixed radar needs both of the columns `lat` and `lon`"),
    }
    let backbone = cells.parse_cell(BACKBONE, |text| text.parse().or(Err("expected IP:PORT")))?;
    ensure!(is_root || backbone.is_none(), "a radar takes no `backbone`");
    // A control character would end the comment that holds the name.
    let name = cells.get_text(NAME).unwrap_or_default().replace(char::is_control, " ");
    Ok((id, Node { line: cells.row.line, name, is_root, backbone, table }))
}

/// Accepts `17.0`, as spreadsheets write it, but not `1.000`, which may be 1 or 1000.
fn parse_id(text: &str) -> Result<u16, &'static str> {
    let digits = [".0", ",0", ".00", ",00"].iter().find_map(|suffix| text.strip_suffix(suffix));
    digits
        .unwrap_or(text)
        .parse()
        .or(Err("expected a whole number up to 65534, without separators"))
}

fn set_key(table: &mut Table, path: &str, value: impl Into<Value>) {
    let Some((name, rest)) = path.split_once('.') else {
        table.insert(path.to_owned(), value.into());
        return;
    };
    if let Value::Table(inner) = table.entry(name).or_insert(Table::new().into()) {
        set_key(inner, rest, value);
    }
}
