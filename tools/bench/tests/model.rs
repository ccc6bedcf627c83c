//! The schedule has the documented shape, and the audit accepts right answers and rejects wrong ones.

use std::collections::{HashMap, HashSet};

use clap::Parser;
use latchdb_bench::model::{
    Bounds, Finding, Ledger, Observation, Observations, Outcome, ReadBack, Step, audit_run, classify_answer,
};
use latchdb_bench::workload::{
    Cell, Dataset, Family, Lane, Plan, Schedule, ScheduledUpdate, SeriesKind, Source, WorkloadOptions, Write,
    format_slot_value,
};
use latchdb_command::{Answer, CommandError, ErrorCode, FinalValue};

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    dataset: Dataset,
    #[command(flatten)]
    workload: WorkloadOptions,
}

fn create_schedule(arguments: &str) -> Schedule {
    let arguments = format!("bench --rate 100000 --warmup-s 0 --duration-s 4 --keys 30000 {arguments}");
    let options = CommandLine::parse_from(arguments.split_whitespace());
    let regions = [("eu".to_owned(), 3), ("us".to_owned(), 4)];
    let workload = options.workload.resolve_workload(&options.dataset, &regions).unwrap();
    Schedule::new(Plan { workload, run_number: 2, score_base: 1_000 })
}

fn list_updates(schedule: &Schedule) -> Vec<(Lane, ScheduledUpdate)> {
    let list_lane = |lane| {
        let mut updates = Vec::new();
        schedule.append_updates(lane, 0..schedule.plan.workload.get_end_us(), &mut updates);
        updates.into_iter().map(move |update| (lane, update))
    };
    schedule.list_lanes().into_iter().flat_map(list_lane).collect()
}

/// A reference store: returns the value of each cell after the updates that `has_effect` selects.
fn apply_updates(schedule: &Schedule, has_effect: impl Fn(Lane, &ScheduledUpdate) -> bool) -> HashMap<Cell, u64> {
    let (mut values, mut events) = (HashMap::<Cell, u64>::new(), HashSet::new());
    for (lane, update) in list_updates(schedule) {
        let Write::Number { cell, amount, event, .. } = update.write else { continue };
        if has_effect(lane, &update) {
            let value = values.entry(cell).or_default();
            *value = match cell.family {
                Family::Wins => (*value + u64::from(events.insert((cell, event)))).min(100),
                Family::Shots | Family::HotCounter => *value + u64::from(amount),
                Family::Best | Family::Board => (*value).max(amount.into()),
            };
        }
    }
    values
}

#[test]
fn disputed_results_are_the_updates_that_share_a_slot() {
    let schedule = create_schedule("--mix slots=50");
    let mut disputed_steps = HashMap::<u64, Vec<u8>>::new();
    for (_, update) in list_updates(&schedule).into_iter().filter(|item| schedule.is_disputed_result(item.1.write)) {
        let Write::Step { kind: SeriesKind::Round, number, step } = update.write else { panic!("{update:?}") };
        disputed_steps.entry(number).or_default().push(step);
    }
    disputed_steps.values_mut().for_each(|steps| steps.sort_unstable());
    assert!(disputed_steps.values().filter(|steps| **steps == [0, 1]).count() > 5, "{disputed_steps:?}");
    // The end of the run can fall between the two steps.
    assert!(disputed_steps.values().all(|steps| [0, 1].starts_with(steps)), "{disputed_steps:?}");
}

fn count_read_back_errors(schedule: &Schedule, ledger: &Ledger, values: &HashMap<Cell, u64>) -> u64 {
    let cells = ReadBack::list_cells(schedule);
    let mut read_back = ReadBack { values_before: vec![0; cells.len()], ..ReadBack::default() };
    read_back.add_values("eu-1".to_owned(), cells.iter().map(|cell| values.get(cell).copied().unwrap_or(0)).collect());
    audit_run(schedule, ledger, &Observations::default(), &read_back, false).wrong_answers.count
}

#[track_caller]
fn assert_share(count: usize, total: usize, expected_percent: f64) {
    let percent = count as f64 * 100.0 / total as f64;
    assert!((percent / expected_percent - 1.0).abs() < 0.2, "{percent}%, expected {expected_percent}%");
}

#[test]
fn schedule_has_the_default_mix_with_redeliveries_and_remote_players() {
    let updates = list_updates(&create_schedule(""));
    let numbers = Vec::from_iter(updates.iter().filter_map(|(lane, update)| match update.write {
        Write::Number { cell, event, is_redelivery, .. } => Some((lane.region, cell, event, is_redelivery)),
        Write::Step { .. } => None,
    }));
    for (family, percent) in Family::ALL.into_iter().zip([5.0, 70.0, 21.5, 2.5]) {
        assert_share(numbers.iter().filter(|number| number.1.family == family).count(), 400_000, percent);
    }
    assert_share(
        updates.iter().filter(|item| item.1.source == Source::Series(SeriesKind::Round)).count(),
        400_000,
        1.0,
    );
    assert_share(numbers.iter().filter(|number| number.1.player % 2 != number.0 as u64).count(), numbers.len(), 10.0);

    let (redeliveries, originals): (Vec<_>, Vec<_>) = numbers.into_iter().partition(|number| number.3);
    let regions: HashMap<_, _> = originals.iter().map(|&(region, cell, event, _)| ((cell, event), region)).collect();
    assert_share(redeliveries.len(), 20_000, 2.0);
    let is_remote = |&&(region, cell, event, _): &&(usize, Cell, u64, bool)| regions[&(cell, event)] != region;
    assert_share(redeliveries.iter().filter(is_remote).count(), redeliveries.len(), 25.0);
}

#[test]
fn burst_adds_only_statistics_and_only_in_its_period() {
    let updates = list_updates(&create_schedule("--burst-rate 300000 --burst-start-s 1 --burst-duration-s 2"));
    let (added, others): (Vec<_>, Vec<_>) = updates.into_iter().partition(|item| item.1.source == Source::Burst);
    assert!(others == list_updates(&create_schedule("")));
    assert!(added.len().abs_diff(400_000) < 10, "the burst has {} updates", added.len());
    assert!(added.iter().all(|item| (1_000_000..3_000_000).contains(&item.1.time_us)));
    let count_family = |family| {
        added.iter().filter(|item| matches!(item.1.write, Write::Number { cell, .. } if cell.family == family)).count()
    };
    assert_eq!(count_family(Family::Wins), 0);
    assert_share(count_family(Family::Shots), added.len(), 74.5);
}

#[test]
fn schedule_depends_on_the_seed_and_survives_serialization() {
    let schedule = create_schedule("--region-weights eu=7 --new-key-percent 30");
    let copy = Schedule::new(serde_json::from_str(&serde_json::to_string(&schedule.plan).unwrap()).unwrap());
    let updates = list_updates(&schedule);
    assert!(updates == list_updates(&copy));
    assert!(updates != list_updates(&create_schedule("--region-weights eu=7 --new-key-percent 30 --seed 2")));
    assert_share(updates.iter().filter(|(lane, _)| lane.region == 1).count(), updates.len(), 12.5);
}

#[test]
fn observers_compute_the_time_and_lane_of_each_deciding_update() {
    let schedule = create_schedule("--home-region us");
    let updates = list_updates(&schedule);
    for series in &schedule.series {
        let numbers = Vec::from_iter(series.list_observed_numbers(schedule.plan.workload.get_end_us()));
        assert!(numbers.len() > 20, "{:?} has {} observed keys", series.kind, numbers.len());
        for number in numbers.into_iter().step_by(10) {
            let is_step =
                |write| matches!(write, Write::Step { kind, number: n, .. } if (kind, n) == (series.kind, number));
            let steps = Vec::from_iter(updates.iter().filter(|(_, update)| is_step(update.write)));
            let expected_count =
                if series.kind == SeriesKind::Probe { 3 } else { 64 + usize::from(series.is_disputed(number)) };
            assert_eq!(steps.len(), expected_count);
            assert_eq!(
                steps.iter().map(|(lane, update)| (update.time_us, *lane)).max(),
                Some(series.locate_deciding_update(number))
            );
        }
    }
}

#[test]
fn upper_bounds_equal_the_values_after_an_earlier_run() {
    let schedule = create_schedule("");
    let bounds = Bounds::new(&schedule.plan.workload.dataset, &[Step::Run(Box::new(schedule.plan.clone()))]);
    for (cell, value) in apply_updates(&schedule, |_, _| true).into_iter().filter(|item| item.0.family != Family::Board)
    {
        assert_eq!(bounds.get_upper_bound(cell), Some(value), "{cell:?}");
    }
}

#[test]
fn read_back_rejects_a_value_that_is_off_by_one() {
    let schedule = create_schedule("--hot-counter-rate 1000 --new-key-percent 10");
    let values = apply_updates(&schedule, |_, _| true);
    assert_eq!(count_read_back_errors(&schedule, &Ledger::default(), &values), 0);
    for family in Family::ALL {
        let cell = ReadBack::list_cells(&schedule).into_iter().rfind(|cell| cell.family == family).unwrap();
        for wrong_value in [values[&cell] - 1, values[&cell] + 1] {
            let mut wrong_values = values.clone();
            wrong_values.insert(cell, wrong_value);
            assert_eq!(count_read_back_errors(&schedule, &Ledger::default(), &wrong_values), 1, "{cell:?}");
        }
    }
}

#[test]
fn read_back_allows_either_effect_of_an_unknown_update_and_none_of_a_refused_one() {
    let schedule = create_schedule("");
    let has_failed = |lane: Lane, update: &ScheduledUpdate| lane.index == 1 && update.block % 100 < 40;
    let create_ledger = |outcome| {
        let mut ledger = Ledger::default();
        for (lane, update) in list_updates(&schedule).iter().filter(|(lane, update)| has_failed(*lane, update)) {
            ledger.record_failure(*lane, update.source, update.block, outcome);
        }
        serde_json::from_str::<Ledger>(&serde_json::to_string(&ledger).unwrap()).unwrap()
    };
    let (unknown, refused) = (create_ledger(Outcome::Unknown), create_ledger(Outcome::Refused));
    let with_effect = apply_updates(&schedule, |_, _| true);
    let without_effect = apply_updates(&schedule, |lane, update| !has_failed(lane, update));
    assert_eq!(count_read_back_errors(&schedule, &unknown, &with_effect), 0);
    assert_eq!(count_read_back_errors(&schedule, &unknown, &without_effect), 0);
    assert_eq!(count_read_back_errors(&schedule, &refused, &without_effect), 0);
    assert_ne!(count_read_back_errors(&schedule, &refused, &with_effect), 0);
    assert_ne!(count_read_back_errors(&schedule, &Ledger::default(), &without_effect), 0);
}

#[test]
fn audit_accepts_only_outcomes_that_the_updates_explain() {
    use Finding::{Conflict, ConflictEvent, Decided, DecidedEvent, DecidedForRival};
    use Outcome::{Refused, Unknown};

    let schedule = create_schedule("");
    let find_round = |is_disputed| {
        let number = (0..).find(|&number| schedule.get_series(SeriesKind::Round).is_disputed(number) == is_disputed);
        (SeriesKind::Round, number.unwrap())
    };
    let (probe, regular, disputed) = ((SeriesKind::Probe, 5), find_round(false), find_round(true));
    let is_accepted = |(kind, number), failures: &[(u64, Outcome)], findings: &[Finding]| {
        let (mut ledger, mut observations) = (Ledger::default(), Observations::default());
        for &(step, outcome) in failures {
            let (lane, block) = schedule.get_series(kind).locate_step(number, step);
            ledger.record_failure(lane, Source::Series(kind), block, outcome);
        }
        findings.iter().for_each(|&finding| observations.add_observation(kind, number, Observation::new(finding)));
        audit_run(&schedule, &ledger, &observations, &ReadBack::default(), true).wrong_answers.count == 0
    };
    assert!(is_accepted(probe, &[(0, Refused), (2, Unknown)], &[Decided, DecidedEvent]));
    assert!(!is_accepted(probe, &[(0, Refused), (1, Refused)], &[Decided, DecidedEvent]));
    assert!(!is_accepted(probe, &[(2, Refused)], &[DecidedEvent]));
    assert!(!is_accepted(probe, &[], &[Decided]));
    assert!(is_accepted(regular, &[], &[Decided, DecidedEvent]));
    assert!(!is_accepted(regular, &[(30, Refused)], &[Decided, DecidedEvent]));
    assert!(!is_accepted(regular, &[], &[Conflict, ConflictEvent]));
    assert!(!is_accepted(regular, &[], &[DecidedForRival, DecidedEvent]));
    assert!(is_accepted(disputed, &[], &[Conflict, ConflictEvent]));
    assert!(!is_accepted(disputed, &[], &[Decided, DecidedEvent]));
    assert!(!is_accepted(disputed, &[], &[DecidedEvent]));
    assert!(is_accepted(disputed, &[(0, Unknown)], &[Decided, DecidedEvent]));
    assert!(is_accepted(disputed, &[(1, Refused)], &[DecidedForRival, DecidedEvent]));
    assert!(!is_accepted(disputed, &[(0, Unknown)], &[Decided, Conflict, DecidedEvent]));
    assert!(!is_accepted(disputed, &[(0, Unknown), (1, Unknown)], &[Decided, DecidedForRival, DecidedEvent]));
}

#[test]
fn sealed_values_must_be_the_written_ones() {
    let classify_values = |values: &[Vec<u8>]| {
        classify_answer(SeriesKind::Round, 2, 9, &Ok(Answer::Final(FinalValue::List(values.to_vec()))))
    };
    let mut values = Vec::from_iter((1..=64).map(|step| format_slot_value(2, 9, step).to_vec()));
    assert_eq!(classify_values(&values), Ok(Some(Finding::Decided)));
    assert!(classify_values(&values[..63]).is_err());
    values.swap(20, 21);
    assert!(classify_values(&values).is_err());
    assert!(classify_answer(SeriesKind::Probe, 2, 9, &Err(CommandError::new(ErrorCode::Never, ""))).is_err());
}

#[test]
fn ledgers_of_requests_merge_in_any_order() {
    let (lane, source) = (Lane { region: 0, index: 0 }, Source::Series(SeriesKind::ALL[0]));
    let get_expected = |block: u64| [Outcome::Refused, Outcome::Unknown, Outcome::Acknowledged][block as usize / 7 % 3];
    let mut ledger = Ledger::default();
    for blocks in [20..30, 0..10, 10..20, 30..40] {
        let mut request_ledger = Ledger::default();
        for block in blocks.filter(|&block| get_expected(block) != Outcome::Acknowledged) {
            request_ledger.record_failure(lane, source, block, get_expected(block));
        }
        ledger.merge_ledger(request_ledger);
    }
    (0..40).for_each(|block| assert_eq!(ledger.get_outcome(lane, source, block), get_expected(block), "{block}"));
}
