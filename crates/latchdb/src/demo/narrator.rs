//! Prints the demo's steps and checks, in color on a terminal.

use std::fmt::Debug;

use anyhow::bail;
use console::style;

#[derive(Default)]
pub struct Narrator {
    section_count: u32,
    check_count: u32,
}

impl Narrator {
    pub fn print_section(&mut self, title: &str) {
        self.section_count += 1;
        println!("\n{}", style(format!("{}. {title}", self.section_count)).bold());
    }

    pub fn print_step(&self, text: &str) {
        println!("   {text}");
    }

    pub fn print_fault(&self, text: &str) {
        println!(" {} {}", style("!").yellow().bold(), style(text).yellow());
    }

    /// Prints `claim` if every replica's answer to `query` equals `expected`, and fails otherwise.
    pub fn check_answers<T: PartialEq + Debug>(
        &mut self,
        query: &str,
        answers: &[(&str, T)],
        expected: &T,
        claim: &str,
    ) -> anyhow::Result<()> {
        if let Some((name, answer)) = answers.iter().find(|(_, answer)| answer != expected) {
            println!(" {} {query}", style("✗").red().bold());
            bail!("{name} answered {query:?} with {answer:?}, expected {expected:?}");
        }
        self.check_count += 1;
        let scope = format!("on all {} live replicas", answers.len());
        println!(" {} {:26}{claim} {}", style("✓").green().bold(), style(query).cyan(), style(scope).dim());
        Ok(())
    }

    pub fn print_summary(&self) {
        println!("\n{}", style(format!("All {} checks passed.", self.check_count)).green().bold());
    }
}
