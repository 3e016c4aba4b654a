//! Checks that the source files of a crate do not import each other in a cycle.
//!
//! A file depends on the file that defines a name which it uses or re-exports. A `mod` declaration
//! is no dependency, and test modules are left out.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use petgraph::{algo::tarjan_scc, graphmap::DiGraphMap};
use syn::{Item, ItemMod, ItemUse, UseTree, Visibility, visit::Visit};

type Segments = Vec<String>;

struct Import {
    path: Segments,
    is_reexport: bool,
}

#[derive(Default)]
struct Module {
    file: PathBuf,
    defined_names: BTreeSet<String>,
    /// By the name that the `use` binds.
    named_imports: BTreeMap<String, Import>,
    glob_imports: Vec<Import>,
    used_paths: Vec<Segments>,
}

impl Module {
    fn add_use_tree(&mut self, prefix: &[String], tree: &UseTree, is_reexport: bool) {
        let append = |name: &syn::Ident| [prefix, &[name.to_string()]].concat();
        let (path, alias) = match tree {
            UseTree::Path(path) => {
                return self.add_use_tree(&append(&path.ident), &path.tree, is_reexport);
            }
            UseTree::Group(group) => {
                let add_item = |item| self.add_use_tree(prefix, item, is_reexport);
                return group.items.iter().for_each(add_item);
            }
            UseTree::Glob(_) => {
                return self.glob_imports.push(Import { path: prefix.to_vec(), is_reexport });
            }
            UseTree::Name(name) if name.ident == "self" => (prefix.to_vec(), None),
            UseTree::Name(name) => (append(&name.ident), None),
            UseTree::Rename(rename) => (append(&rename.ident), Some(rename.rename.to_string())),
        };
        let name = alias.unwrap_or_else(|| path[path.len() - 1].clone());
        self.used_paths.push(path.clone());
        self.named_imports.insert(name, Import { path, is_reexport });
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_use_tree(&[], &item.tree, !matches!(item.vis, Visibility::Inherited));
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.used_paths.push(path.segments.iter().map(|part| part.ident.to_string()).collect());
        syn::visit::visit_path(self, path);
    }

    fn visit_item_mod(&mut self, _: &ItemMod) {}

    fn visit_visibility(&mut self, _: &Visibility) {}
}

fn get_defined_name(item: &Item) -> Option<String> {
    let name = match item {
        Item::Const(item) => &item.ident,
        Item::Enum(item) => &item.ident,
        Item::Fn(item) => &item.sig.ident,
        Item::Static(item) => &item.ident,
        Item::Struct(item) => &item.ident,
        Item::Trait(item) => &item.ident,
        Item::Type(item) => &item.ident,
        _ => return None,
    };
    Some(name.to_string())
}

fn is_test_module(item: &ItemMod) -> bool {
    let mut conditions = item.attrs.iter().filter(|attribute| attribute.path().is_ident("cfg"));
    conditions.any(|condition| condition.parse_args::<syn::Ident>().is_ok_and(|n| n == "test"))
}

/// The modules of one crate, by their paths below its root.
#[derive(Default)]
struct ModuleTree(BTreeMap<Segments, Module>);

impl ModuleTree {
    fn read_file(&mut self, source_directory: &Path, module_path: Segments) {
        let stem = source_directory.join(module_path.join("/"));
        let candidates = ["mod.rs", "lib.rs", "main.rs"].map(|name| stem.join(name));
        let file = candidates.into_iter().find(|file| file.exists());
        let file = file.unwrap_or_else(|| stem.with_extension("rs"));
        let syntax = syn::parse_file(&fs::read_to_string(&file).unwrap()).unwrap();
        self.add_items(source_directory, module_path, &file, &syntax.items);
    }

    fn add_items(&mut self, directory: &Path, module_path: Segments, file: &Path, items: &[Item]) {
        let mut module = Module { file: file.to_owned(), ..Module::default() };
        for item in items {
            module.visit_item(item);
            module.defined_names.extend(get_defined_name(item));
            if let Item::Mod(child) = item
                && !is_test_module(child)
            {
                let child_path = [&module_path[..], &[child.ident.to_string()]].concat();
                match &child.content {
                    Some((_, items)) => self.add_items(directory, child_path, file, items),
                    None => self.read_file(directory, child_path),
                }
            }
        }
        self.0.insert(module_path, module);
    }

    /// Returns the module that defines the item `path`, which `user` looks up in the module `scope`.
    /// Returns `None` if `path` names a module, a local variable or an item of another crate.
    fn find_definition(
        &self,
        user: &[String],
        scope: &[String],
        path: &[String],
    ) -> Option<&Module> {
        let (module, (name, rest)) = (self.0.get(scope)?, path.split_first()?);
        let child_path = [scope, std::slice::from_ref(name)].concat();
        let follow_import =
            |prefix: &[String], rest| self.find_definition(scope, scope, &[prefix, rest].concat());
        let is_visible = |import: &&Import| import.is_reexport || user.starts_with(scope);
        match name.as_str() {
            "crate" => self.find_definition(user, &[], rest),
            "self" => self.find_definition(user, scope, rest),
            "super" => self.find_definition(user, scope.split_last()?.1, rest),
            _ if self.0.contains_key(&child_path) && !rest.is_empty() => {
                self.find_definition(user, &child_path, rest)
            }
            _ if module.defined_names.contains(name) => Some(module),
            _ => {
                let is_usable = |import: &&Import| {
                    is_visible(import) && self.is_internal_path(scope, &import.path)
                };
                match module.named_imports.get(name) {
                    Some(import) => follow_import(&Some(import).filter(is_usable)?.path, rest),
                    None => (module.glob_imports.iter().filter(is_usable))
                        .find_map(|import| follow_import(&import.path, path)),
                }
            }
        }
    }

    fn is_internal_path(&self, scope: &[String], path: &[String]) -> bool {
        matches!(path[0].as_str(), "crate" | "self" | "super")
            || self.0.contains_key(&[scope, &path[..1]].concat())
    }
}

/// Returns each set of files in which every file depends on all others, directly or not.
fn find_cycles(source_directory: &Path) -> Vec<BTreeSet<PathBuf>> {
    let mut tree = ModuleTree::default();
    tree.read_file(source_directory, Vec::new());
    let mut graph = DiGraphMap::<&Path, ()>::new();
    for (scope, module) in &tree.0 {
        for used in
            module.used_paths.iter().filter_map(|path| tree.find_definition(scope, scope, path))
        {
            graph.add_edge(&module.file, &used.file, ());
        }
    }
    let cycles = tarjan_scc(&graph).into_iter().filter(|files| files.len() > 1);
    cycles.map(|files| files.into_iter().map(Path::to_owned).collect()).collect()
}

#[test]
fn no_files_of_a_crate_import_each_other_in_a_cycle() {
    let crates_directory = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let crates = fs::read_dir(crates_directory).unwrap().map(|entry| entry.unwrap().path());
    let cycles: Vec<_> = crates.flat_map(|directory| find_cycles(&directory.join("src"))).collect();
    assert!(cycles.is_empty(), "move the shared items of these files to a new one: {cycles:#?}");
}

#[test]
fn a_cycle_is_found_through_reexports_and_qualified_paths() {
    let directory = tempfile::tempdir().unwrap();
    let files = [
        (
            "lib.rs",
            "mod a; mod b; mod c; mod leaf; pub use a::A; pub use b::*; pub use leaf::Leaf;",
        ),
        ("a.rs", "use crate::{B, Leaf}; pub struct A(B, Leaf);"),
        ("b.rs", "pub struct B(super::c::C);"),
        ("c.rs", "use crate::A as First; pub struct C(Box<First>);"),
        ("leaf.rs", "pub struct Leaf; #[cfg(test)] mod tests { use crate::A; }"),
    ];
    for (name, text) in files {
        fs::write(directory.path().join(name), text).unwrap();
    }
    let expected = ["a.rs", "b.rs", "c.rs"].map(|name| directory.path().join(name));
    assert_eq!(find_cycles(directory.path()), [BTreeSet::from(expected)]);
}
