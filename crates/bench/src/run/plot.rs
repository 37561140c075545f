//! Latency over time as an SVG image.

use std::fmt::{self, Write};

use super::report::Latency;
use crate::load::Arrival;
use crate::workload::Workload;
use lnquorum_testkit::clock::Timestamp;

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 420.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 40.0;
const BOTTOM: f64 = HEIGHT - 50.0;
const INTERVAL_COUNT: usize = 60;
const REFUSAL_COLOR: &str = "#000000";

type Series = (&'static str, &'static str, fn(&Latency) -> Option<f64>);
const SERIES: [Series; 3] = [
    ("max", "#cc79a7", |latency| latency.max),
    ("p99", "#d55e00", |latency| latency.p99),
    ("p50", "#0072b2", |latency| latency.p50),
];

/// Draws percentiles by start time, with faults and refusals marked. `arrivals` is sorted by start.
pub fn draw_latency(workload: &Workload, arrivals: &[Arrival], load_start: Timestamp) -> String {
    let mut svg = String::new();
    Plot::new(workload, arrivals, load_start)
        .write_svg(&mut svg)
        .expect("writing to a String cannot fail");
    svg
}

struct Plot<'a> {
    workload: &'a Workload,
    /// The center in seconds, the latency, and whether there is a refusal, of each interval.
    intervals: Vec<(f64, Latency, bool)>,
    latency_step_ms: f64,
    max_latency_ms: f64,
}

impl<'a> Plot<'a> {
    fn new(workload: &'a Workload, arrivals: &[Arrival], load_start: Timestamp) -> Self {
        let interval_s = workload.duration_s / INTERVAL_COUNT as f64;
        let get_index = |arrival: &Arrival| {
            let start_s = arrival.start.duration_since(load_start).as_secs_f64();
            ((start_s / interval_s) as usize).min(INTERVAL_COUNT - 1)
        };
        let intervals = (arrivals.chunk_by(|a, b| get_index(a) == get_index(b)))
            .map(|chunk| {
                let has_refusal = chunk.iter().any(|arrival| arrival.get_latency().is_none());
                (
                    (get_index(&chunk[0]) as f64 + 0.5) * interval_s,
                    Latency::from_arrivals(chunk),
                    has_refusal,
                )
            })
            .collect();
        let max_ms = Latency::from_arrivals(arrivals).max.unwrap_or(0.0).max(1.0) * 1.2;
        let latency_step_ms = choose_tick_step(max_ms);
        let max_latency_ms = (max_ms / latency_step_ms).ceil() * latency_step_ms;
        Self {
            workload,
            intervals,
            latency_step_ms,
            max_latency_ms,
        }
    }

    fn to_x(&self, time_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (time_s / self.workload.duration_s).min(1.0)
    }

    fn to_y(&self, latency_ms: f64) -> f64 {
        BOTTOM - (BOTTOM - TOP) * latency_ms / self.max_latency_ms
    }

    fn write_svg(&self, svg: &mut String) -> fmt::Result {
        writeln!(
            svg,
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {HEIGHT}' font-family='sans-serif' font-size='13'>"
        )?;
        writeln!(
            svg,
            "<rect width='{WIDTH}' height='{HEIGHT}' fill='white'/>"
        )?;
        self.write_axes(svg)?;
        self.write_faults(svg)?;
        for (index, (name, color, get_value)) in SERIES.into_iter().enumerate() {
            write!(
                svg,
                "<polyline fill='none' stroke='{color}' stroke-width='2' points='"
            )?;
            for (time_s, latency, _) in &self.intervals {
                if let Some(latency_ms) = get_value(latency) {
                    write!(
                        svg,
                        "{:.1},{:.1} ",
                        self.to_x(*time_s),
                        self.to_y(latency_ms)
                    )?;
                }
            }
            writeln!(svg, "'/>")?;
            writeln!(
                svg,
                "<text x='{}' y='24' fill='{color}'>&#8212; {name}</text>",
                RIGHT - 280.0 + 65.0 * index as f64
            )?;
        }
        writeln!(
            svg,
            "<text x='{}' y='24' fill='{REFUSAL_COLOR}'>&#9679; refusals</text>",
            RIGHT - 80.0
        )?;
        for (time_s, ..) in self
            .intervals
            .iter()
            .filter(|(.., has_refusal)| *has_refusal)
        {
            writeln!(
                svg,
                "<circle cx='{:.1}' cy='{BOTTOM}' r='4' fill='{REFUSAL_COLOR}'/>",
                self.to_x(*time_s)
            )?;
        }
        writeln!(svg, "</svg>")
    }

    fn write_axes(&self, svg: &mut String) -> fmt::Result {
        for latency_ms in list_ticks(self.latency_step_ms, self.max_latency_ms) {
            let y = self.to_y(latency_ms);
            writeln!(
                svg,
                "<line x1='{LEFT}' x2='{RIGHT}' y1='{y:.1}' y2='{y:.1}' stroke='#dddddd'/>"
            )?;
            writeln!(
                svg,
                "<text x='{}' y='{:.1}' text-anchor='end'>{latency_ms}</text>",
                LEFT - 8.0,
                y + 4.0
            )?;
        }
        let duration_s = self.workload.duration_s;
        for time_s in list_ticks(choose_tick_step(duration_s), duration_s) {
            writeln!(
                svg,
                "<text x='{:.1}' y='{}' text-anchor='middle'>{time_s}</text>",
                self.to_x(time_s),
                BOTTOM + 20.0
            )?;
        }
        writeln!(svg, "<text x='10' y='24'>Update latency (ms)</text>")?;
        writeln!(
            svg,
            "<text x='{}' y='{}' text-anchor='middle'>Start of the arrival (s)</text>",
            (LEFT + RIGHT) / 2.0,
            HEIGHT - 8.0
        )
    }

    fn write_faults(&self, svg: &mut String) -> fmt::Result {
        for (index, fault) in self.workload.faults.iter().enumerate() {
            let x = self.to_x(fault.at_s);
            let width = (self.to_x(fault.get_end_s()) - x).max(1.5);
            writeln!(
                svg,
                "<rect x='{x:.1}' y='{TOP}' width='{width:.1}' height='{}' fill='#e69f00' fill-opacity='0.15'/>",
                BOTTOM - TOP
            )?;
            let (anchor, offset) = if x > WIDTH * 0.6 {
                ("end", -4.0)
            } else {
                ("start", 4.0)
            };
            writeln!(
                svg,
                "<text x='{:.1}' y='{}' text-anchor='{anchor}' font-size='11'>{}</text>",
                x + offset,
                TOP + 13.0 * (index % 8 + 1) as f64,
                fault.kind
            )?;
        }
        Ok(())
    }
}

/// Returns 1, 2 or 5 times a power of ten, such that at most 8 steps cover `range`.
fn choose_tick_step(range: f64) -> f64 {
    let magnitude = 10f64.powf((range / 8.0).log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    steps
        .into_iter()
        .find(|step| range / step <= 8.0)
        .unwrap_or(10.0 * magnitude)
}

fn list_ticks(step: f64, max: f64) -> impl Iterator<Item = f64> {
    (0..=(max / step + 1e-9) as u32).map(move |index| (f64::from(index) * step * 1e6).round() / 1e6)
}
