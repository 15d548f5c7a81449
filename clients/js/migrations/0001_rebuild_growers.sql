PRAGMA foreign_keys=OFF;--> statement-breakpoint
CREATE TABLE `__new_growers` (
	`id` integer PRIMARY KEY AUTOINCREMENT NOT NULL,
	`name` text NOT NULL
);
--> statement-breakpoint
INSERT INTO `__new_growers`("id", "name") SELECT "id", "name" FROM `growers`;--> statement-breakpoint
DROP TABLE `growers`;--> statement-breakpoint
ALTER TABLE `__new_growers` RENAME TO `growers`;--> statement-breakpoint
PRAGMA foreign_keys=ON;--> statement-breakpoint
ALTER TABLE `growers` ADD `village` text DEFAULT 'Ashby' NOT NULL;--> statement-breakpoint
CREATE UNIQUE INDEX `growers_name_unique` ON `growers` (`name`);
