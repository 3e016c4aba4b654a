//! Draws the comparison: one bar chart for each figure, and three time series.

use std::path::Path;

use plotters::{coord::Shift, prelude::*};

use super::figures::{FIGURES, Figure, PolicyRun};

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

const SIZE: (u32, u32) = (1280, 860);
const FONT: &str = "sans-serif";
/// The Okabe-Ito colours, which stay distinct under colour blindness.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];
/// The caption of each time series, and its key in the cycles of the report.
const SERIES: [(&str, &str); 3] = [
    ("max/mean load", "load_ratio"),
    ("heads", "heads"),
    ("picture delay (ms)", "picture_delay_ms"),
];

pub fn write_plot(path: &Path, title: &str, runs: &[PolicyRun]) -> anyhow::Result<()> {
    let canvas = SVGBackend::new(path, SIZE).into_drawing_area();
    canvas.fill(&WHITE)?;
    let (bars, series) = canvas.titled(title, (FONT, 24))?.split_vertically(460);
    for (area, figure) in bars.split_evenly((2, FIGURES.len().div_ceil(2))).iter().zip(FIGURES) {
        draw_bars(area, figure, runs)?;
    }
    for (area, (caption, key)) in series.split_evenly((1, SERIES.len())).iter().zip(SERIES) {
        draw_series(area, caption, key, runs)?;
    }
    Ok(canvas.present()?)
}

fn get_colour(index: usize) -> RGBColor {
    COLOURS[index % COLOURS.len()]
}

fn draw_bars(area: &Area, figure: &Figure, runs: &[PolicyRun]) -> anyhow::Result<()> {
    let max_value = runs.iter().filter_map(|run| figure.get_value(run)).fold(1e-9, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(figure.label, (FONT, 18))
        .margin(14)
        .build_cartesian_2d(0.0..max_value, runs.len() as f64..0.0)?;
    for (index, run) in runs.iter().enumerate() {
        let (top, value) = (index as f64, figure.get_value(run).unwrap_or(0.0));
        let corners = [(0.0, top + 0.5), (value, top + 0.9)];
        chart.draw_series([Rectangle::new(corners, get_colour(index).filled())])?;
        let label = format!("{}: {}", run.policy, figure.format_value(run));
        chart.draw_series([Text::new(label, (0.0, top + 0.1), (FONT, 15))])?;
    }
    Ok(())
}

fn draw_series(area: &Area, caption: &str, key: &str, runs: &[PolicyRun]) -> anyhow::Result<()> {
    let series: Vec<_> = runs.iter().map(|run| run.get_series(key)).collect();
    let (last_cycle, max_value) = (series.iter().flatten())
        .fold((1.0f64, 1.0f64), |(x, y), point| (x.max(point.0), y.max(point.1)));
    let mut chart = ChartBuilder::on(area)
        .caption(caption, (FONT, 18))
        .margin(14)
        .x_label_area_size(36)
        .y_label_area_size(48)
        .build_cartesian_2d(0.0..last_cycle, 0.0..max_value * 1.05)?;
    let format_cycle = |cycle: &f64| format!("{cycle:.0}");
    chart
        .configure_mesh()
        .disable_mesh()
        .x_desc("cycle")
        .x_label_formatter(&format_cycle)
        .draw()?;
    for (index, points) in series.into_iter().enumerate() {
        chart.draw_series(LineSeries::new(points, get_colour(index).stroke_width(2)))?;
    }
    Ok(())
}
