//! `trackmesh user` and `trackmesh login`. `docs/users.md` describes them.

use std::{
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::{Value, json};
use tabwriter::TabWriter;
use tempfile::NamedTempFile;
use trackmesh_client::{Method, NodeClient};
use trackmesh_formats::users_json::UserJson;
use trackmesh_runtime::{
    admin::{SESSION_TOKEN_PREFIX, fetch_roster, generate_personal_token, send_edit},
    config::Config,
    keys::read_text_file,
};
use trackmesh_types::{Edit, Role, UserEdit, UserRole, parse_account_name};

use super::{
    connection::ConnectionArguments,
    outcome::Outcome,
    output::{print_line, write_stdout},
};

/// Longer than a node waits for the outcome of a change.
const TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of a root that runs on this host
    #[arg(long, global = true, value_name = "FILE", conflicts_with = "nodes")]
    config: Option<PathBuf>,
    /// The URL of a root, in place of --config. Can be repeated
    #[arg(long = "node", global = true, value_name = "URL")]
    nodes: Vec<String>,
    /// With --node: a file that holds a session or a personal token
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// With --node: PEM certificates to trust, instead of those of the system
    #[arg(long, global = true, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show every user; this is the default
    List,
    /// Add a user
    Add {
        #[command(flatten)]
        user: UserName,
        #[arg(long, ignore_case = true, value_parser = create_role_parser())]
        role: UserRole,
        #[command(flatten)]
        password: Password,
        /// For a program, which uses only personal tokens
        #[arg(long, conflicts_with = "password_file")]
        no_password: bool,
    },
    /// Change the role of a user
    SetRole {
        #[command(flatten)]
        user: UserName,
        #[arg(ignore_case = true, value_parser = create_role_parser())]
        role: UserRole,
    },
    /// Set the password of a user, which ends their sessions
    SetPassword {
        #[command(flatten)]
        user: UserName,
        #[command(flatten)]
        password: Password,
        /// A file that holds the present password, to change your own with --node
        #[arg(long, value_name = "FILE")]
        current_password_file: Option<PathBuf>,
    },
    /// Lock a user out, close their streams, and delete their password and tokens
    Revoke(UserName),
    /// Undo `revoke`; the user then needs a new password or token
    Reinstate(UserName),
    /// Create a personal API token
    AddToken {
        #[command(flatten)]
        token: TokenName,
        /// The file to create for the token
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Delete a personal API token, and close its streams
    DeleteToken(TokenName),
    /// Admit the users again after `root restore` or `root recover`, and end their sessions. First
    /// repeat the revocations that `list` lacks. Needs --config
    Confirm,
}

#[derive(clap::Args)]
struct UserName {
    #[arg(value_parser = parse_account_name)]
    name: String,
}

#[derive(clap::Args)]
struct TokenName {
    #[arg(value_parser = parse_account_name)]
    name: String,
    /// Tells the tokens of a user apart, such as `laptop`
    #[arg(value_parser = parse_account_name)]
    label: String,
}

#[derive(clap::Args)]
struct Password {
    /// A file whose first line is the password [default: ask on the terminal]
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
}

fn create_role_parser() -> impl TypedValueParser<Value = UserRole> {
    PossibleValuesParser::new(["viewer", "officer", "administrator"])
        .try_map(|text| serde_json::from_value(json!(text.to_lowercase())))
}

fn read_password_file(path: &Path) -> anyhow::Result<String> {
    let text = read_text_file(path)
        .with_context(|| format!("cannot read the password file {}", path.display()))?;
    Ok(text.lines().next().unwrap_or_default().to_owned())
}

impl Password {
    fn read_password(&self, is_new: bool) -> anyhow::Result<String> {
        if let Some(path) = &self.password_file {
            return read_password_file(path);
        }
        let ask = |prompt| {
            rpassword::prompt_password(prompt)
                .context("cannot ask for the password on a terminal; give --password-file")
        };
        let password = ask(if is_new { "New password: " } else { "Password: " })?;
        ensure!(!is_new || ask("Repeat it: ")? == password, "the two passwords differ");
        Ok(password)
    }
}

enum Backend {
    AdminSocket(Box<Config>),
    Api(NodeClient),
}

/// One change, in the forms of both backends.
struct Change<'a> {
    name: &'a str,
    method: Method,
    /// Follows `/v1/users/NAME`.
    path: String,
    body: Option<Value>,
}

impl Backend {
    fn fetch_users(&self) -> anyhow::Result<(Vec<UserJson>, bool)> {
        match self {
            Self::AdminSocket(config) => {
                fetch_roster(&config.data_directory).map(|it| (it.users, it.has_majority))
            }
            Self::Api(client) => {
                let mut answer = client.send_json(Method::GET, "/v1/users", None)?;
                Ok((serde_json::from_value(answer["users"].take())?, answer["confirmed"] == true))
            }
        }
    }

    /// Returns the answer of the API, or that of the admin socket in the same form.
    fn send_change(
        &self,
        Change { name, method, path, body }: Change,
        build_edit: impl FnOnce(&Config) -> anyhow::Result<UserEdit>,
    ) -> anyhow::Result<Value> {
        Ok(match self {
            Self::AdminSocket(config) => {
                let edit = Edit::User { name: name.to_owned(), edit: build_edit(config)? };
                json!({ "cycle": send_edit(&config.data_directory, edit)?? })
            }
            Self::Api(client) => {
                client.send_json(method, &format!("/v1/users/{name}{path}"), body)?
            }
        })
    }
}

fn hash_password(config: &Config, password: &str) -> anyhow::Result<trackmesh_types::PasswordHash> {
    let key = config.api.read_user_key()?.context(
        "a password needs api.user_key_file; create it with `trackmesh keygen`, the same on all roots",
    )?;
    key.hash_password(password).map_err(|text| anyhow::anyhow!("nothing was changed: {text}"))
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let Arguments { config, nodes, token_file, ca_file, command } = arguments;
    let backend = match config {
        Some(path) => Backend::AdminSocket(Config::load(&path, Role::Root)?.into()),
        None => {
            ensure!(
                !nodes.is_empty(),
                "give --config <FILE> on the host of a root, or --node <URL>"
            );
            let config = ConnectionArguments { nodes, token_file, ca_file }.build_config(None)?;
            Backend::Api(NodeClient::new(&config, TIMEOUT)?)
        }
    };
    let put =
        |name, path: &str, body| Change { name, method: Method::PUT, path: path.into(), body };
    let delete = |name, path| Change { name, method: Method::DELETE, path, body: None };
    let answer = match &command.unwrap_or(Command::List) {
        Command::List => return print_users(backend.fetch_users()?),
        Command::Confirm => {
            let Backend::AdminSocket(config) = &backend else {
                anyhow::bail!("`user confirm` needs --config <FILE>, on the host of a root");
            };
            let cycle = send_edit(&config.data_directory, Edit::ConfirmUsers)?
                .context("`user confirm` needs a leader that saves, and is newer than c7adeaa")?;
            json!({ "cycle": cycle })
        }
        Command::Add { user, role, password, no_password } => {
            let password = (!no_password).then(|| password.read_password(true)).transpose()?;
            let body = json!({ "role": role, "password": password });
            backend.send_change(put(&user.name, "", Some(body)), |config| {
                let password = password.map(|text| hash_password(config, &text)).transpose()?;
                Ok(UserEdit::Add { role: *role, password })
            })?
        }
        Command::SetRole { user, role } => {
            let change = put(&user.name, "/role", Some(json!({ "role": role })));
            backend.send_change(change, |_| Ok(UserEdit::SetRole(*role)))?
        }
        Command::SetPassword { user, password, current_password_file } => {
            let current = current_password_file.as_deref().map(read_password_file).transpose()?;
            let password = password.read_password(true)?;
            let body = json!({ "password": password, "current_password": current });
            backend.send_change(put(&user.name, "/password", Some(body)), |config| {
                hash_password(config, &password).map(UserEdit::SetPassword)
            })?
        }
        Command::Revoke(user) => {
            backend.send_change(put(&user.name, "/revocation", None), |config| {
                trackmesh_types::check_revocable(&user.name, config.api.user_key_file.is_some())
                    .map_err(trackmesh_types::EditError::Invalid)?;
                Ok(UserEdit::Revoke)
            })?
        }
        Command::Reinstate(user) => {
            let change = delete(&user.name, "/revocation".into());
            backend.send_change(change, |_| Ok(UserEdit::Reinstate))?
        }
        Command::AddToken { token: TokenName { name, label }, out } => {
            let (file, mut local_token) = (TokenFile::create(out)?, None);
            let answer =
                backend.send_change(put(name, &format!("/tokens/{label}"), None), |_| {
                    let (token, record) = generate_personal_token(label.clone());
                    local_token = Some(token);
                    Ok(UserEdit::AddToken(record))
                })?;
            file.write_token(local_token.as_deref().or(answer["token"].as_str()))?;
            answer
        }
        Command::DeleteToken(TokenName { name, label }) => {
            let change = delete(name, format!("/tokens/{label}"));
            backend.send_change(change, |_| Ok(UserEdit::DeleteToken { label: label.clone() }))?
        }
    };
    print_line(format_args!("Saved on a majority in cycle {}.", answer["cycle"]))?;
    Ok(Outcome::Success)
}

fn print_users((users, is_confirmed): (Vec<UserJson>, bool)) -> anyhow::Result<Outcome> {
    write_stdout(|output| {
        let mut table = TabWriter::new(output);
        writeln!(table, "USER\tROLE\tSTATE\tPASSWORD\tTOKENS")?;
        for UserJson { name, role, revoked, has_password, tokens } in users {
            let state = if revoked { "revoked" } else { "active" };
            let password = if has_password { "set" } else { "-" };
            writeln!(table, "{name}\t{role}\t{state}\t{password}\t{}", tokens.join(", "))?;
        }
        Ok(table.flush()?)
    })?;
    if !is_confirmed {
        print_diagnostic!("warning: this root reaches no majority, so a newer list may exist");
    }
    Ok(Outcome::Success)
}

/// Only its owner can read it. It is created before the token, so that a bad path changes nothing.
struct TokenFile<'a> {
    file: NamedTempFile,
    path: &'a Path,
}

impl<'a> TokenFile<'a> {
    /// Replaces no file but that of an earlier session.
    fn create(path: &'a Path) -> anyhow::Result<Self> {
        let is_session = read_text_file(path).is_ok_and(|it| it.starts_with(SESSION_TOKEN_PREFIX));
        ensure!(is_session || !path.exists(), "cannot create {}: the file exists", path.display());
        let file = NamedTempFile::new_in(std::path::absolute(path)?.with_file_name("."));
        Ok(Self { file: file.with_context(|| format!("cannot create {}", path.display()))?, path })
    }

    fn write_token(mut self, token: Option<&str>) -> anyhow::Result<()> {
        writeln!(self.file, "{}", token.context("the answer has no token")?)?;
        self.file.as_file().sync_all()?;
        Ok(self.file.persist(self.path).map(drop)?)
    }
}

#[derive(clap::Args)]
pub struct LoginArguments {
    /// The base URLs of roots
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
    #[arg(long, value_name = "NAME", value_parser = parse_account_name)]
    user: String,
    #[command(flatten)]
    password: Password,
    /// The file for the session, which the other commands take as --token-file
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// PEM certificates to trust for https URLs, instead of those of the system
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

pub fn run_login(arguments: LoginArguments) -> anyhow::Result<Outcome> {
    let LoginArguments { nodes, user, password, out, ca_file } = arguments;
    let mut config = ConnectionArguments { nodes, token_file: None, ca_file }.build_config(None)?;
    // A client with a token refuses plain HTTP beyond loopback, which the password needs too.
    config.token = Some("none".into());
    let (client, file) = (NodeClient::new(&config, TIMEOUT)?, TokenFile::create(&out)?);
    let body = json!({ "name": user, "password": password.read_password(false)? });
    let answer = client.send_json(Method::POST, "/v1/login", Some(body))?;
    file.write_token(answer["token"].as_str())?;
    let role = answer["role"].as_str().unwrap_or_default();
    print_line(format_args!("Logged in as {user} ({role}) for 24 hours."))?;
    Ok(Outcome::Success)
}
