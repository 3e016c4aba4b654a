//! The syntax of the TOML files that users write.

use toml::{Spanned, de::DeTable};

use crate::csv_table::LineError;

const MAX_QUOTED_CHARACTERS: usize = 80;

/// An error quotes its line, and names a no-break space, which looks like a valid one.
pub fn parse_document(text: &str) -> Result<Spanned<DeTable<'_>>, LineError> {
    DeTable::parse(text).map_err(|error| {
        let line = count_lines(text, error.span().map_or(0, |span| span.start));
        let characters = text.lines().nth(line - 1).unwrap_or("").chars();
        let content: String =
            characters.take_while(|&c| c != '\r').take(MAX_QUOTED_CHARACTERS).collect();
        let hint = match content.chars().any(|c| c.is_whitespace() && !c.is_ascii()) {
            true => "; the line has a no-break space, which TOML does not take for a space",
            false => "",
        };
        (line, format!("{} in `{}`{hint}", error.message(), content.trim()))
    })
}

/// Returns the 1-based number of the line that contains the byte at `offset`.
pub fn count_lines(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}
