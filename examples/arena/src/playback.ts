/** Plays the worlds of a recording, while later ones still arrive. */

import { EMPTY_WORLD, TICK_MS, type World } from "./records.js";

const MAX_SPEED = 4;

export class Playback {
  /** By tick: the world after the last transaction of each. */
  readonly worlds: World[] = [];
  tick = 0;
  speed = 1;
  isPaused = false;
  isLoaded = false;
  #timer = setInterval(() => {
    this.#advanceTick();
  }, TICK_MS);

  constructor(private readonly showWorld: (world: World) => void) {}

  get lastTick(): number {
    return Math.max(this.worlds.length - 1, 0);
  }

  /** The ticks of a hole in the recording repeat the world before it. */
  addWorld(world: World): void {
    while (this.worlds.length < world.tick) this.worlds.push(this.worlds.at(-1) ?? world);
    this.worlds[world.tick] = world;
  }

  completeLoading(): void {
    this.isLoaded = true;
  }

  seekTick(tick: number): void {
    this.isPaused = true;
    this.#showTick(tick);
  }

  togglePause(): void {
    this.isPaused = !this.isPaused;
    this.#showTick(!this.isPaused && this.#isAtEnd() ? 0 : this.tick);
  }

  changeSpeed(): void {
    this.speed = this.speed < MAX_SPEED ? 2 * this.speed : 1;
    this.#showTick(this.tick);
  }

  stopTimer(): void {
    clearInterval(this.#timer);
  }

  #isAtEnd(): boolean {
    return this.isLoaded && this.tick === this.lastTick;
  }

  #advanceTick(): void {
    this.isPaused ||= this.#isAtEnd();
    this.#showTick(this.tick + (this.isPaused ? 0 : this.speed));
  }

  #showTick(tick: number): void {
    this.tick = Math.min(tick, this.lastTick);
    this.showWorld(this.worlds[this.tick] ?? EMPTY_WORLD);
  }
}
