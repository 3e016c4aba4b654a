/** Browser storage. Where the browser blocks it or it is full, values last as long as the page. */

class Store {
  private readonly memory = new Map<string, string>();

  constructor(private readonly name: "localStorage" | "sessionStorage") {}

  getItem(key: string): string | undefined {
    return this.memory.get(key) ?? this.tryStorage((storage) => storage.getItem(key)) ?? undefined;
  }

  setItem(key: string, value: string) {
    this.memory.delete(key);
    const isStored = this.tryStorage((storage) => (storage.setItem(key, value), true));
    if (!isStored) this.memory.set(key, value);
  }

  removeItem(key: string) {
    this.memory.delete(key);
    this.tryStorage((storage) => storage.removeItem(key));
  }

  isBlocked(): boolean {
    return !this.tryStorage((storage) => storage);
  }

  listKeys(): string[] {
    return [...this.memory.keys(), ...(this.tryStorage(Object.keys) ?? [])];
  }

  private tryStorage<T>(action: (storage: Storage) => T): T | undefined {
    try {
      return action(globalThis[this.name]);
    } catch {
      return undefined;
    }
  }
}

export const browserStore = new Store("localStorage");
export const tabStore = new Store("sessionStorage");
