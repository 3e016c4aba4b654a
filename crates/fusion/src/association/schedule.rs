//! Orders the radars of a round in stages, so that those far from each other are scored in parallel.

/// The south-west and the north-east corner.
pub type Bounds = [[f64; 2]; 2];

/// Returns `batches` in stages. Of two batches that overlap, the earlier one is in an earlier stage.
pub fn arrange_in_stages<'a>(
    batches: &[&'a [usize]],
    row_bounds: &[Bounds],
) -> Vec<Vec<&'a [usize]>> {
    let mut stages: Vec<Vec<&[usize]>> = Vec::new();
    let mut stage_bounds: Vec<Vec<Bounds>> = Vec::new();
    for &batch in batches {
        let bounds = batch.iter().map(|&row| row_bounds[row]).reduce(unite).unwrap_or_default();
        let has_overlap = |stage: &Vec<Bounds>| stage.iter().any(|other| overlaps(&bounds, other));
        let index = stage_bounds.iter().rposition(has_overlap).map_or(0, |index| index + 1);
        if index == stages.len() {
            stages.push(Vec::new());
            stage_bounds.push(Vec::new());
        }
        stages[index].push(batch);
        stage_bounds[index].push(bounds);
    }
    stages
}

fn unite(a: Bounds, b: Bounds) -> Bounds {
    [[0, 1].map(|axis| a[0][axis].min(b[0][axis])), [0, 1].map(|axis| a[1][axis].max(b[1][axis]))]
}

fn overlaps(a: &Bounds, b: &Bounds) -> bool {
    (0..2).all(|axis| a[0][axis] <= b[1][axis] && b[0][axis] <= a[1][axis])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_distant_batches_share_a_stage_and_near_ones_keep_their_order() {
        let east_m = [0.0, 9000.0, 5000.0, 20e3, 30e3, 19.9e3];
        let bounds = east_m.map(|east_m| [[east_m - 100.0, 0.0], [east_m + 100.0, 0.0]]);
        let batches: [&[usize]; 4] = [&[0, 1], &[2, 3], &[4], &[5]];
        let stages = arrange_in_stages(&batches, &bounds);
        assert_eq!(stages, [vec![batches[0], batches[2]], vec![batches[1]], vec![batches[3]]]);
    }
}
