//! The pictures that the recording clients received, in the JSON of the API, for outside checkers.

use std::{
    io::{self, Write},
    ops::Range,
};

use trackmesh_formats::json::write_picture;
use trackmesh_types::Changes;

use crate::{
    history::{History, Step},
    recording::PictureStore,
};

/// Writes one line for each delivery during `steps`, in the order of receipt. The event log holds
/// no origins, so the pictures have none.
pub fn write_deliveries(
    history: &History,
    mut store: PictureStore,
    steps: Range<Step>,
    output: &mut impl Write,
) -> io::Result<()> {
    let mut deliveries: Vec<_> = (history.clients.iter())
        .flat_map(|(client, record)| record.deliveries.iter().map(move |d| (client, d)))
        .filter(|(_, delivery)| steps.contains(&(delivery.time_s as Step)))
        .collect();
    deliveries.sort_by(|(_, a), (_, b)| a.time_s.total_cmp(&b.time_s));
    for (client, delivery) in deliveries {
        let (node, time_s) = (delivery.server, delivery.time_s);
        let changes =
            Changes { reset: delivery.reset, ended: delivery.ended.clone(), ..Changes::default() };
        write!(output, r#"{{"client":{client},"node":{node},"time_s":{time_s},"picture":"#)?;
        write_picture(&mut *output, &*store.load(delivery.digest)?, &changes)?;
        writeln!(output, "}}")?;
    }
    Ok(())
}
