import { advanceCursor, isBeforeCursor, type AccountCursor, type AccountTotals, type Effect } from "./accountcursor.js";
import { EventAges, MAX_PAGE_EVENTS } from "./feedmargin.js";

/** Bounds the pages that wait for their proof. A longer backlog is read twice. */
const MAX_BUFFERED_PAGES = 100;

export interface BufferedPage<Event> {
  events: Event[];
  cursor: AccountCursor;
}

/**
 * Holds a feed's events until they account for the totals of a target, a later cursor whose totals are proved.
 * Of a long backlog it keeps only a cursor for each maxPages pages. Once the whole backlog is proved, so are those
 * cursors, and they become the targets of a second read.
 */
export class FeedBuffer<Event extends Effect> {
  /** The first is the current one. */
  targets: AccountCursor[] = [];
  /** The events that are after the current target. */
  later: Event[] = [];
  /** Of the counted events, if delivered skips a gap. */
  ages = new EventAges();
  /** After delivered and the events of the current target so far. */
  private counted: AccountCursor;
  private pages: BufferedPage<Event>[] = [];
  private waypoints: AccountCursor[] = [];

  constructor(
    public delivered: AccountCursor,
    private readonly maxPages = MAX_BUFFERED_PAGES,
  ) {
    this.counted = delivered;
  }

  /** Takes the next events of each shard, in order, and reports whether one of them is before the target. */
  addEvents(events: Event[]): boolean {
    const [[target], previous] = [this.targets, this.counted];
    for (const event of events) {
      if (isBeforeCursor(event, this.counted)) continue;
      if (target && isBeforeCursor(event, target)) this.countEvent(event);
      else this.later.push(event);
    }
    return this.counted !== previous;
  }

  /** Requires that the buffer has delivered its earlier target. */
  setTargets(targets: AccountCursor[]): void {
    const events = this.later;
    [this.targets, this.later, this.ages] = [targets, [], new EventAges()];
    this.counted = { ...this.delivered, rootBlock: (targets[0] ?? this.delivered).rootBlock };
    this.addEvents(events);
  }

  /** Makes the last target the current one. The caller must add the events after delivered again. */
  discardWaypoints(): void {
    [this.pages, this.waypoints, this.later] = [[], [], []];
    this.setTargets(this.targets.slice(-1));
  }

  /** Returns what the events so far lack for target, which is the current one. */
  getShortfall(target: AccountCursor): AccountTotals {
    return { balance: target.balance - this.counted.balance, debitCount: target.debitCount - this.counted.debitCount };
  }

  /** Requires that target has no shortfall. Returns at least one page, or none if the caller must add the events after delivered again. */
  takePages(target: AccountCursor): BufferedPage<Event>[] {
    const { pages, waypoints } = this;
    [this.pages, this.waypoints] = [[], []];
    if (waypoints.length > 0) {
      this.later = [];
      this.setTargets([...waypoints, ...this.targets]);
      return [];
    }
    this.delivered = target;
    this.setTargets(this.targets.slice(1));
    return [...pages.slice(0, -1), { events: pages.at(-1)?.events ?? [], cursor: target }];
  }

  private countEvent(event: Event): void {
    const previous = this.counted;
    this.counted = advanceCursor(previous, event);
    if (previous.hasGap) this.ages.addEvent(event, previous);
    if (event.offset < (previous.bound[event.header.shard] ?? 0n)) return;
    let page = this.pages.at(-1);
    if (!page || page.events.length === MAX_PAGE_EVENTS) {
      if (this.pages.length === this.maxPages) [this.waypoints, this.pages] = [[...this.waypoints, previous], []];
      this.pages.push((page = { events: [], cursor: previous }));
    }
    page.events.push(event);
    page.cursor = this.counted;
  }
}
